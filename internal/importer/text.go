package importer

import (
	"bytes"
	"fmt"
	"io"
	"unicode/utf8"

	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/htmlindex"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// DecodeText converts input to UTF-8. encodingName, which may be empty, applies unless input has a byte order mark.
func DecodeText(input io.Reader, encodingName string) (io.Reader, error) {
	charset := encoding.Nop
	if encodingName != "" {
		var err error
		if charset, err = htmlindex.Get(encodingName); err != nil {
			return nil, fmt.Errorf("--encoding %q: %w", encodingName, err)
		}
	}
	return transform.NewReader(input, unicode.BOMOverride(charset.NewDecoder())), nil
}

// CheckEncoding returns an error if name was decoded with the wrong encoding.
func CheckEncoding(name []byte) error {
	if bytes.ContainsRune(name, utf8.RuneError) { // It also matches invalid UTF-8.
		return fmt.Errorf("the name %.64q is not UTF-8; pass --encoding, for example --encoding windows-1252", name)
	}
	return nil
}
