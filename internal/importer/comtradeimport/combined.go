package comtradeimport

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"regexp"
	"strings"
)

var (
	sectionPattern = regexp.MustCompile(`(?i)^\x{FEFF}?\s*--- *file type *:? *(\w+)`)
	// The second line of a configuration counts its channels.
	configPattern = regexp.MustCompile(`(?i)^\s*[^\r\n]*[\r\n]+[ "]*\d+\W+\d+ *A\W+\d+ *D\W`)
)

// IsConfig reports whether text is the start of a configuration file.
func IsConfig(text []byte) bool { return configPattern.Match(text) }

// IsCombined reports whether text is the start of a combined file (CFF).
func IsCombined(text []byte) bool { return sectionPattern.Match(text) }

// NewCombinedReader returns the Reader of a combined file, whose last section is its data.
func NewCombinedReader(file io.Reader, options Options) (*Reader, error) {
	limited := &io.LimitedReader{R: file, N: maxConfigBytes}
	lines := bufio.NewReader(limited)
	var section string
	var config strings.Builder
	for section != "DAT" {
		line, err := lines.ReadString('\n')
		if errors.Is(err, io.EOF) {
			return nil, fmt.Errorf("the COMTRADE file has no line \"--- file type: DAT\" in its first %d bytes; "+
				"it is truncated, has no line feeds, or is in UTF-16", maxConfigBytes-limited.N)
		} else if err != nil {
			return nil, err
		}
		if match := sectionPattern.FindStringSubmatch(line); match != nil {
			section = strings.ToUpper(match[1])
		} else if section == "CFG" {
			config.WriteString(line)
		}
	}
	return NewReader(strings.NewReader(config.String()), io.MultiReader(lines, file), options)
}
