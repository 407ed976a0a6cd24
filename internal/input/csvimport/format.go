package csvimport

import (
	"bytes"
	"errors"
	"fmt"
	"regexp"
)

// signatureBytes is the length of the start of a file by which its format is recognized.
const signatureBytes = 512

var (
	formatsByMagicNumber = map[string]string{
		"PK\x03\x04":       "a workbook or a ZIP archive",
		"\xd0\xcf\x11\xe0": "a workbook",
		"\x1f\x8b":         "a gzip archive",
		"PAR1":             "in the Parquet format",
		"ARROW1":           "in the Arrow format",
		"\xff\xff\xff\xff": "in the Arrow format",
	}
	// A combined file starts with a section marker. The second line of a configuration counts its channels.
	comtradePattern = regexp.MustCompile(`(?i)^(?:--- *file type: *CFG|.*\n *\d+ *, *\d+A *, *\d+D\s)`)
)

// checkFormat returns an error that names the format of a file that starts with sample and is not CSV.
func checkFormat(sample []byte) error {
	signature := sample[:min(len(sample), signatureBytes)]
	for magicNumber, format := range formatsByMagicNumber {
		if bytes.HasPrefix(signature, []byte(magicNumber)) {
			return fmt.Errorf("the file is %s; import reads only CSV, so save or extract it as CSV", format)
		}
	}
	if comtradePattern.Match(signature) {
		return ErrCOMTRADE
	}
	// A few null bytes can be in a cell of text, or at the end of a file whose writer crashed.
	if nullCount := bytes.Count(bytes.TrimRight(signature, "\x00"), []byte{0}); 10*nullCount > len(signature) {
		return errors.New("the file is binary, and import reads only CSV; " +
			"for UTF-16 without a byte order mark, pass --encoding utf-16le")
	}
	return nil
}

// ErrCOMTRADE is the error for a file of a COMTRADE record.
var ErrCOMTRADE = errors.New("the file is in the COMTRADE format; import reads only CSV, so save it as CSV")
