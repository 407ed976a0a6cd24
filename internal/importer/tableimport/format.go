package tableimport

import (
	"bytes"
	"errors"
	"fmt"
)

// signatureBytes is the length of the start of a file by which its format is recognized.
const signatureBytes = 512

var formatsByMagicNumber = map[string]string{
	"PK\x03\x04":       "a workbook or a ZIP archive",
	"\xd0\xcf\x11\xe0": "a workbook",
	"\x1f\x8b":         "a gzip archive",
	`{"`:               "JSON",
	"FEA1\x00":         "in version 1 of the Feather format",
}

// checkFormat returns an error that names the format of a file that starts with sample and is not CSV.
func checkFormat(sample []byte) error {
	signature := sample[:min(len(sample), signatureBytes)]
	for magicNumber, format := range formatsByMagicNumber {
		if bytes.HasPrefix(signature, []byte(magicNumber)) {
			return fmt.Errorf("the file is %s, which import does not read; extract it, or save it as CSV", format)
		}
	}
	// A few null bytes can be in a cell of text, or at the end of a file whose writer crashed.
	if nullCount := bytes.Count(bytes.TrimRight(signature, "\x00"), []byte{0}); 10*nullCount > len(signature) {
		return errors.New("the file is binary, and is not COMTRADE, Parquet, Arrow or a C37.118 capture; " +
			"for UTF-16 without a byte order mark, pass --encoding utf-16le")
	}
	return nil
}
