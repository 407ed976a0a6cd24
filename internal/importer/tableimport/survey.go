package tableimport

import (
	"bytes"
	"io"
	"slices"

	"github.com/phasordb/phasordb/internal/formats/columnar"
)

// A survey reads the start of a file and evenly spaced probes of the rest, because the
// second device of a file in blocks can start anywhere.
const (
	surveyHeadBytes  = 512 << 10
	surveyProbeBytes = 16 << 10
	surveyProbeCount = 32
)

// survey is the text in which key columns are detected.
type survey struct {
	head []byte // The decoded start of the file.
	file *io.SectionReader
	dialect
	fields []columnar.Field // Nil for a CSV file.
}

// isNumeric reports whether the column at index has a numeric type, to which no option for text applies.
func (s survey) isNumeric(index int) bool {
	return index < len(s.fields) && s.fields[index].Kind.IsNumeric()
}

// readRows returns the rows from firstDataLine on, in file order. A probe can start in a quoted
// cell or have another encoding, so the caller must discard the rows that have no valid time.
func (s survey) readRows(firstDataLine int) []row {
	head, file := s.head, s.file
	if file == nil || file.Size() < sampleBytes {
		file = io.NewSectionReader(bytes.NewReader(head), 0, int64(len(head)))
	}
	isProbed := len(head) > surveyHeadBytes+surveyProbeCount*surveyProbeBytes
	if isProbed {
		head = trimPartialLine(head[:surveyHeadBytes])
	}
	// The import itself reports any error in this text.
	rows, _ := readRows(head, s.dialect, len(head))
	rows = slices.DeleteFunc(rows, func(row row) bool { return row.line < firstDataLine })
	if !isProbed {
		return rows
	}
	buffer := make([]byte, surveyProbeBytes)
	for index := range int64(surveyProbeCount) {
		end := surveyHeadBytes + (file.Size()-surveyHeadBytes)*(index+1)/surveyProbeCount
		size, _ := file.ReadAt(buffer, end-surveyProbeBytes)
		_, text, _ := bytes.Cut(trimPartialLine(buffer[:size]), []byte("\n"))
		probed, _ := readRows(text, s.dialect, len(text))
		rows = append(rows, probed...)
	}
	return rows
}

func trimPartialLine(text []byte) []byte { return text[:bytes.LastIndexByte(text, '\n')+1] }
