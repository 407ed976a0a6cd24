package security

import (
	"io/fs"

	renameio "github.com/google/renameio/v2/maybe"
)

// writeFileAtomically is atomic only where the system permits that.
func writeFileAtomically(path string, content []byte, mode fs.FileMode) error {
	return renameio.WriteFile(path, content, mode)
}
