package httpapi

import (
	"bytes"
	"iter"
	"regexp"
	"unicode/utf8"
)

// afterStringField matches what can follow the closing quote of a field: any unquoted fields, and then
// the start of another string, or the optional time and the end of the line.
var afterStringField = regexp.MustCompile(`^(,(\\+[^\\\n]|[^\\=, \n])+=[^, "\n]*)*(,(\\+[^\\\n]|[^\\=, \n])+="|( +-?\d*)? *\r?(\n|$))`)

// splitAtOpenQuotes ends a section after each line with a string that is not closed, and gives each entry of several lines its own section.
// A string can span lines, so one decoder would take the later lines for its content.
func splitAtOpenQuotes(sections []lineSection) iter.Seq[lineSection] {
	return func(yield func(lineSection) bool) {
		for _, remainder := range sections {
			for len(remainder.lines) > 0 {
				part := remainder
				end, spannedLineCount := findOpenQuoteLineEnd(part.lines)
				part.lines, part.spannedLineCount = part.lines[:end], spannedLineCount
				if !yield(part) {
					return
				}
				remainder.lines = remainder.lines[len(part.lines):]
				remainder.lineOffset += int64(bytes.Count(part.lines, []byte("\n")))
			}
		}
	}
}

// findOpenQuoteLineEnd returns the offset after the first entry with a string that its line does not close, or len(lines).
// spannedLineCount is the number of lines after the first of that entry. If other entries precede one of several lines, end is its start.
func findOpenQuoteLineEnd(lines []byte) (end, spannedLineCount int) {
	for offset := 0; offset < len(lines); {
		quoteDistance := bytes.IndexByte(lines[offset:], '"')
		if quoteDistance < 0 {
			break
		}
		offset += bytes.LastIndexByte(lines[offset:offset+quoteDistance], '\n') + 1
		entryBytes, isClosed := measureEntry(lines[offset:])
		if spannedLineCount = bytes.Count(lines[offset:offset+entryBytes-1], []byte("\n")); spannedLineCount > 0 && offset > 0 {
			return offset, 0
		}
		if offset += entryBytes; !isClosed || spannedLineCount > 0 {
			return offset, spannedLineCount
		}
	}
	return len(lines), 0
}

// measureEntry returns the size of the first entry of lines, up to the line that opens a string if that is not closed.
// It applies maskNonASCII to the closed strings.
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
		start := offset
		if offset = findUnescapedByte(lines, offset+1, '"') + 1; offset > lineEnd {
			if offset > len(lines) || !afterStringField.Match(lines[offset:findLineEnd(lines, offset)]) {
				return lineEnd, false
			}
			lineEnd = findLineEnd(lines, offset)
		}
		maskNonASCII(lines[start:offset])
	}
}

// maskNonASCII overwrites a string, which is never stored, because the decoder refuses a whole line for its invalid UTF-8.
func maskNonASCII(text []byte) {
	for index, character := range text {
		if character >= utf8.RuneSelf {
			text[index] = '?'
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
// As in the decoder, a backslash escapes another one only in a string, which a quote ends.
func findUnescapedByte(text []byte, offset int, target byte) int {
	for ; offset < len(text) && text[offset] != target; offset++ {
		if text[offset] == '\\' && (target == '"' || offset+1 < len(text) && text[offset+1] == target) {
			offset++
		}
	}
	return min(offset, len(text))
}
