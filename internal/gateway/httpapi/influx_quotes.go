package httpapi

import (
	"bytes"
	"iter"
	"regexp"
)

// afterStringField matches what can follow the closing quote of a field: any unquoted fields, and then
// the start of another string, or the optional time and the end of the line.
var afterStringField = regexp.MustCompile(`^(,(\\.|[^\\=, \n])+=[^, "\n]*)*(,(\\.|[^\\=, \n])+="|( +-?\d*)? *\r?(\n|$))`)

// splitAtOpenQuotes ends a section after each line with a string that is not closed.
// A string can span lines, so one decoder would take the later lines for its content.
func splitAtOpenQuotes(sections []lineSection) iter.Seq[lineSection] {
	return func(yield func(lineSection) bool) {
		for _, remainder := range sections {
			for len(remainder.lines) > 0 {
				part := remainder
				part.lines = part.lines[:findOpenQuoteLineEnd(part.lines)]
				if !yield(part) {
					return
				}
				remainder.lines = remainder.lines[len(part.lines):]
				remainder.lineOffset += int64(bytes.Count(part.lines, []byte("\n")))
			}
		}
	}
}

// findOpenQuoteLineEnd returns the offset after the first line with a string that is not closed, or len(lines).
func findOpenQuoteLineEnd(lines []byte) int {
	for offset := 0; offset < len(lines); {
		quoteDistance := bytes.IndexByte(lines[offset:], '"')
		if quoteDistance < 0 {
			break
		}
		offset += bytes.LastIndexByte(lines[offset:offset+quoteDistance], '\n') + 1
		entryBytes, isClosed := measureEntry(lines[offset:])
		if offset += entryBytes; !isClosed {
			return offset
		}
	}
	return len(lines)
}

// measureEntry returns the size of the first entry of lines, up to the line that opens a string if that is not closed.
func measureEntry(lines []byte) (entryBytes int, isClosed bool) {
	lineEnd := findLineEnd(lines, 0)
	offset := len(lines) - len(bytes.TrimLeft(lines, " "))
	if lines[offset] == '#' {
		return lineEnd, true
	}
	offset = findUnescapedByte(lines[:lineEnd], offset, ' ') // A quote in the measurement or a tag is text.
	for {
		if offset = findUnescapedByte(lines[:lineEnd], offset, '=') + 1; offset >= lineEnd {
			return lineEnd, true
		}
		if lines[offset] != '"' {
			continue
		}
		if offset = findUnescapedByte(lines, offset+1, '"') + 1; offset > lineEnd {
			if offset > len(lines) || !afterStringField.Match(lines[offset:findLineEnd(lines, offset)]) {
				return lineEnd, false
			}
			lineEnd = findLineEnd(lines, offset)
		}
	}
}

func findLineEnd(lines []byte, offset int) int {
	if distance := bytes.IndexByte(lines[offset:], '\n'); distance >= 0 {
		return offset + distance + 1
	}
	return len(lines)
}

// findUnescapedByte returns the index of the first target from offset on that follows no backslash, or len(text).
func findUnescapedByte(text []byte, offset int, target byte) int {
	for ; offset < len(text) && text[offset] != target; offset++ {
		if text[offset] == '\\' {
			offset++
		}
	}
	return min(offset, len(text))
}
