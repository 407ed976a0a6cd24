package httpapi

import (
	"bytes"
	"cmp"
	"regexp"
	"unicode/utf8"

	"github.com/influxdata/line-protocol/v2/lineprotocol"

	"github.com/phasordb/phasordb/series"
)

// entryPattern matches every line from which the decoder can take a point, or in which it can start a string. It omits common
// lines of valid strings, such as `two words",severity=3i 1` and `level=info msg=started`, because a client discards a refused batch.
var entryPattern = regexp.MustCompile(`^\s*[^\s#](\\ |[^ ])* +(\\[ ,=]|[^ ,=])+=("|.*="|([-+.\d][-+.\w]*|(?i:t|f|true|false))(,| *-?\d*\s*$))`)

var (
	// entryStartPattern matches a line that starts with a measurement and a field.
	entryStartPattern = regexp.MustCompile(`^\s*[^\s#"](\\ |[^ "])* +[^ ,="]+=`)
	timestampPattern  = regexp.MustCompile(` -?\d+\s*$`)
)

// checkStrings refuses a section in which a string continues on a line that could be an entry, if stray quotes around valid lines
// explain that. It overwrites the non-ASCII bytes of strings, which are never stored, and for which the decoder can drop a line.
func checkStrings(section lineSection) error {
	if bytes.IndexByte(section.lines, '"') < 0 {
		return nil
	}
	var entry multilineEntry
	lineNumber, end, isInString := section.lineOffset, 0, false
	for line := range bytes.Lines(section.lines) {
		lineNumber, end = lineNumber+1, end+len(line)
		if isInString {
			entry.addLine(line, lineNumber)
		} else {
			entry = multilineEntry{start: end - len(line), firstLineNumber: lineNumber}
			line = bytes.TrimLeft(line, " \t")
			if bytes.IndexByte(line, '"') < 0 || line[0] == '#' {
				continue
			}
			line = line[findUnescapedByte(line, ' '):] // A quote in the measurement or a tag is text.
		}
		isInString = maskStrings(line, isInString)
		if isLast := !isInString || end == len(section.lines); isLast && entry.suspectLineNumber > 0 && entry.isAmbiguous(section.lines[entry.start:end]) {
			return series.Errorf(series.CodeInvalid, "the string that starts in line %d continues in line %d, which could also be an entry; "+
				`nothing is stored: close the string, or write its line breaks as \n`, entry.firstLineNumber, entry.suspectLineNumber)
		}
	}
	return nil
}

// multilineEntry describes the lines that the strings of one entry continue on.
type multilineEntry struct {
	// start is the offset of the entry in its section.
	start           int
	firstLineNumber int64
	// suspectLineNumber is that of the first line that could be an entry, or 0. hasTimedSuspect says that one of those has a timestamp.
	suspectLineNumber int64
	hasTimedSuspect   bool
	// endsInEntry says that a string ends in a line that starts as an entry does, and endsAtValue that its quote could open a value.
	endsInEntry, endsAtValue bool
}

// addLine takes a line that starts within a string.
func (e *multilineEntry) addLine(line []byte, lineNumber int64) {
	quote, isSuspect := findUnescapedByte(line, '"'), entryPattern.Match(line)
	if quote < len(line) {
		e.endsInEntry = e.endsInEntry || entryStartPattern.Match(line)
		e.endsAtValue = e.endsAtValue || isSuspect && line[max(quote-1, 0)] == '='
	}
	if isSuspect {
		e.suspectLineNumber = cmp.Or(e.suspectLineNumber, lineNumber)
		e.hasTimedSuspect = e.hasTimedSuspect || quote == len(line) && timestampPattern.Match(line)
	}
}

// isAmbiguous takes the text of an entry with a suspect line. That is a part of a string only if the entry is valid, and no stray quote
// of another entry can have closed it. A client omits the timestamps of all entries or of none.
func (e *multilineEntry) isAmbiguous(text []byte) bool {
	decoder := lineprotocol.NewDecoderWithBytes(text)
	decoder.Next()
	_, err := decoder.Measurement()
	for key := []byte{}; key != nil && err == nil; {
		key, _, err = decoder.NextTag()
	}
	for key := []byte{}; key != nil && err == nil; {
		key, _, _, err = decoder.NextFieldBytes()
	}
	if err != nil {
		return true
	}
	timestamp, err := decoder.TimeBytes()
	return err != nil || decoder.Next() || e.endsAtValue || e.endsInEntry && (e.hasTimedSuspect || timestamp == nil)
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
