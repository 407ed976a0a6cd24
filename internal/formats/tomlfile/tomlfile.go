// Package tomlfile reads the files that configure the collector, the publisher and the rules.
package tomlfile

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/pelletier/go-toml/v2"

	"github.com/phasordb/phasordb/internal/formats/textformat"
)

// Load decodes the file at path into target, refuses unknown keys, and then calls validate. kind names the file in errors.
func Load(kind, path string, target any, validate func() error) error {
	content, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	err = toml.NewDecoder(bytes.NewReader(bytes.TrimPrefix(content, []byte("\uFEFF")))).DisallowUnknownFields().Decode(target)
	if unknown, isUnknown := errors.AsType[*toml.StrictMissingError](err); isUnknown {
		err = fmt.Errorf("unknown key:\n%s", unknown.String())
	} else if syntax, isSyntax := errors.AsType[*toml.DecodeError](err); isSyntax {
		err = fmt.Errorf("invalid TOML:\n%s", syntax.String())
	} else if err == nil {
		err = validate()
	}
	if err != nil {
		return fmt.Errorf("%s %s: %w", kind, filepath.Clean(path), err)
	}
	return nil
}

// ParseDuration parses text, which is the value of key, and checks that it is between 0 and limit.
func ParseDuration(key, text string, limit time.Duration) (time.Duration, error) {
	duration, err := textformat.ParseDuration(text)
	if err != nil || duration < 0 || duration > limit {
		return 0, fmt.Errorf("%s=%q, expected a duration such as \"500ms\", of at most %s", key, text, textformat.FormatDuration(limit))
	}
	return duration, nil
}
