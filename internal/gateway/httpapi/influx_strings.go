package httpapi

import (
	"bytes"
	"regexp"
	"unicode/utf8"

	"github.com/phasordb/phasordb/series"
)

// entryPattern matches every line from which the decoder can take a point, or in which it can start a string. It omits common
// lines of valid strings, such as `two words",severity=3i 1` and `level=info msg=started`, because a client discards a refused batch.
var entryPattern = regexp.MustCompile(`^\s*[^\s#](\\ |[^ ])* +(\\[ ,=]|[^ ,=])+=("|.*="|([-+.\d][-+.\w]*|(?i:t|f|true|false))(,| *-?\d*\s*$))`)

// checkStrings refuses a section in which a string continues on a line that could be an entry, because two stray quotes around valid
// lines look the same. It overwrites the non-ASCII bytes of strings, which are never stored, and for which the decoder can drop a line.
func checkStrings(section lineSection) error {
	if bytes.IndexByte(section.lines, '"') < 0 {
		return nil
	}
	lineNumber, openingLineNumber, isInString := section.lineOffset, int64(0), false
	for line := range bytes.Lines(section.lines) {
		lineNumber++
		if isInString && entryPattern.Match(line) {
			return series.Errorf(series.CodeInvalid, "the string that starts in line %d continues in line %d, which could also be an entry; "+
				`nothing is stored: close the string, or write its line breaks as \n`, openingLineNumber, lineNumber)
		}
		if !isInString {
			line = bytes.TrimLeft(line, " \t")
			if bytes.IndexByte(line, '"') < 0 || line[0] == '#' {
				continue
			}
			line, openingLineNumber = line[findUnescapedByte(line, ' '):], lineNumber // A quote in the measurement or a tag is text.
		}
		isInString = maskStrings(line, isInString)
	}
	return nil
}

// maskStrings takes the fields of one line, and reports whether they end within a string.
func maskStrings(fields []byte, isInString bool) bool {
	for {
		if !isInString {
			if fields = fields[min(findUnescapedByte(fields, '=')+1, len(fields)):]; len(fields) == 0 {
				return false
			}
			if fields[0] != '"' {
				continue
			}
			fields = fields[1:]
		}
		end := findUnescapedByte(fields, '"')
		for index := range fields[:end] {
			if fields[index] >= utf8.RuneSelf {
				fields[index] = '?'
			}
		}
		if end == len(fields) {
			return true
		}
		fields, isInString = fields[end+1:], false
	}
}

// findUnescapedByte returns the index of the first target that follows no backslash, or len(text).
// As in the decoder, a backslash escapes another one only in a string, which a quote ends.
func findUnescapedByte(text []byte, target byte) int {
	offset := 0
	for ; offset < len(text) && text[offset] != target; offset++ {
		if text[offset] == '\\' && (target == '"' || offset+1 < len(text) && text[offset+1] == target) {
			offset++
		}
	}
	return min(offset, len(text))
}
