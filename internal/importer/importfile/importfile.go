// Package importfile recognizes the format of a file by its content, and opens the importer.Source for it.
package importfile

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"syscall"

	"github.com/phasordb/phasordb/internal/collector"
	"github.com/phasordb/phasordb/internal/collector/source/c37118source"
	"github.com/phasordb/phasordb/internal/formats/columnar"
	"github.com/phasordb/phasordb/internal/formats/csvw"
	"github.com/phasordb/phasordb/internal/importer"
	"github.com/phasordb/phasordb/internal/importer/comtradeimport"
	"github.com/phasordb/phasordb/internal/importer/tableimport"
)

// textSignatureBytes is the length of the start of a file by which COMTRADE is recognized.
const textSignatureBytes = 1024

// Format is a family of files to which the same options apply.
type Format string

// The formats.
const (
	Table    Format = "a CSV, Parquet or Arrow table"
	COMTRADE Format = "a COMTRADE record"
	Capture  Format = "a C37.118 capture"
)

// Options holds the options of all formats.
type Options struct {
	// Table also holds the options that apply to COMTRADE.
	Table   tableimport.Options
	Capture collector.CaptureOptions
	Catalog collector.Catalog
	// UseTimestamps ignores the sample rates of a COMTRADE record.
	UseTimestamps bool
	// IgnoreTimeCode applies Table.Location also to a COMTRADE record that states its UTC offset.
	IgnoreTimeCode bool
	// StartProgress, if not nil, returns a writer that receives the bytes as they are read. size is -1 if it is unknown.
	StartProgress func(size int64) io.WriteCloser
}

// File is an open file, or the two files of a COMTRADE record.
type File struct {
	importer.Source
	Format  Format
	closers []io.Closer
	// pipe is the input if that cannot be opened again.
	pipe          *observedFile
	temporaryPath string
}

// input is the content of a file.
type input struct {
	*bufio.Reader
	// section is nil without random access.
	section *io.SectionReader
}

// Open opens path, which is "-" for standard input. It can be either file of a COMTRADE record.
// If later rows can disprove the layout of a table, Open reads all of them first.
func Open(ctx context.Context, path string, options Options) (*File, error) {
	file, err := openFile(ctx, path, options)
	if err != nil {
		return nil, err
	}
	table, isTable := file.Source.(*tableimport.Reader)
	needsTwoPasses := isTable && table.HasUnconfirmedLayout()
	if pipe := file.pipe; pipe != nil && needsTwoPasses {
		defer file.Close()
		return openCopy(ctx, io.MultiReader(pipe.head, pipe.file), options)
	} else if pipe != nil {
		pipe.head = nil
	}
	if !needsTwoPasses {
		return file, nil
	}
	for rows := importer.New(table, nil); err == nil; { // It enforces the limit of streams.
		_, err = rows.Read()
		err = cmp.Or(ctx.Err(), err)
	}
	if file.Close(); !errors.Is(err, io.EOF) {
		return nil, err
	}
	return openFile(ctx, path, options)
}

// openCopy stores content in a temporary file, and opens that.
func openCopy(ctx context.Context, content io.Reader, options Options) (file *File, err error) {
	temporary, err := os.CreateTemp("", "phasordb-import-")
	if err == nil {
		defer func() {
			if os.Remove(temporary.Name()) != nil && file != nil { // Windows removes no open file.
				file.temporaryPath = temporary.Name()
			}
		}()
		defer context.AfterFunc(ctx, func() { _ = temporary.Close() })()
		_, err = io.Copy(temporary, content)
		err = cmp.Or(ctx.Err(), errors.Join(err, temporary.Close()))
	}
	if err != nil {
		return nil, fmt.Errorf("copy the input to TMPDIR, which --wide or --key-column avoids: %w", err)
	}
	return Open(ctx, temporary.Name(), options)
}

func openFile(ctx context.Context, path string, options Options) (*File, error) {
	file := &File{}
	var err error
	if file.Source, err = file.openSource(ctx, FindMainPath(path), options); err != nil {
		file.Close()
		return nil, err
	}
	return file, nil
}

// Close releases the files, which were only read.
func (f *File) Close() {
	for _, closer := range f.closers {
		_ = closer.Close()
	}
	if f.temporaryPath != "" {
		_ = os.Remove(f.temporaryPath)
	}
}

func (f *File) openSource(ctx context.Context, path string, options Options) (importer.Source, error) {
	content, err := f.openInput(path, options)
	if err != nil {
		return nil, err
	}
	head, err := content.Peek(c37118source.CaptureHeadBytes)
	if err != nil && !errors.Is(err, io.EOF) {
		return nil, err
	}
	decoded, err := importer.DecodeText(bytes.NewReader(head), options.Table.Encoding)
	if err != nil {
		return nil, err
	}
	text, _ := io.ReadAll(io.LimitReader(decoded, textSignatureBytes)) // The reader of the format reports any error.
	recordOptions := comtradeimport.Options{
		Encoding: options.Table.Encoding, DateOrder: options.Table.DateOrder, Location: options.Table.Location,
		Exclude: options.Table.Exclude, SkipInvalid: options.Table.SkipInvalid, UseTimestamps: options.UseTimestamps,
		IgnoreTimeCode: options.IgnoreTimeCode, TimestampUnit: options.Table.TimeUnit,
	}
	switch table, err := openColumnar(head, content); {
	case err != nil:
		return nil, err
	case table != nil:
		f.Format = Table
		return tableimport.NewColumnarReader(table, options.Table)
	case comtradeimport.IsCombined(text):
		f.Format = COMTRADE
		return comtradeimport.NewCombinedReader(content, recordOptions)
	case comtradeimport.IsConfig(text) || hasExtension(path, ".cfg"):
		f.Format = COMTRADE
		data, err := f.openDataFile(path, options)
		if err != nil {
			return nil, err
		}
		return comtradeimport.NewReader(content, data, recordOptions)
	case c37118source.IsCapture(head):
		f.Format = Capture
		return collector.NewCaptureReader(ctx, content.Reader, options.Catalog, options.Capture)
	default:
		f.Format = Table
		return openCSV(path, content, options.Table)
	}
}

func openCSV(path string, content input, options tableimport.Options) (importer.Source, error) {
	metadata, isExport, err := readCSVMetadata(path + csvw.PathSuffix)
	if err != nil {
		return nil, fmt.Errorf("read the units in %s, which is optional: %w", path+csvw.PathSuffix, err)
	}
	options.File, options.Metadata, options.IsExport = content.section, metadata, isExport
	source, err := tableimport.NewCSVReader(content, options)
	switch {
	case err != nil && hasExtension(path, ".dat"):
		return nil, fmt.Errorf("%w\nIf this is COMTRADE data, its directory needs the .cfg file of the same name", err)
	case err != nil && hasExtension(path, ".cff"):
		return nil, errors.New(`a combined COMTRADE file must start with the line "--- file type: CFG ---"`)
	default:
		return source, err
	}
}

// readCSVMetadata returns nil if the metadata file does not exist.
func readCSVMetadata(metadataPath string) (_ []csvw.Column, isExport bool, _ error) {
	file, err := os.Open(metadataPath)
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.ENAMETOOLONG) {
		return nil, false, nil
	} else if err != nil {
		return nil, false, err
	}
	defer file.Close()
	return csvw.ReadColumns(file)
}

// openColumnar returns nil if the file that starts with head is neither Parquet nor Arrow.
func openColumnar(head []byte, content input) (*columnar.Reader, error) {
	var openTable func(*io.SectionReader) (*columnar.Reader, error)
	switch {
	case bytes.HasPrefix(head, []byte("\xff\xff\xff\xff")):
		return columnar.OpenArrowStream(content)
	case bytes.HasPrefix(head, []byte("ARROW1\x00")):
		openTable = columnar.OpenArrowFile
	case bytes.HasPrefix(head, []byte("PAR1")) && bytes.Contains(head, []byte{0}): // PAR1 can also name a CSV column.
		openTable = columnar.OpenParquet
	default:
		return nil, nil
	}
	if content.section == nil {
		return nil, errors.New("a Parquet or Arrow file has its index at its end, so it cannot be read from a pipe; pass its path")
	}
	return openTable(content.section)
}

func (f *File) openDataFile(configPath string, options Options) (input, error) {
	dataPath := findSibling(configPath, ".dat")
	if dataPath == "" {
		return input{}, errors.New("a COMTRADE configuration needs the .dat file of the same name in its directory")
	}
	return f.openInput(dataPath, options)
}

func (f *File) openInput(path string, options Options) (content input, err error) {
	source, size := &observedFile{file: os.Stdin, progress: io.Discard}, int64(-1)
	if path != "-" {
		if source.file, err = os.Open(path); err != nil {
			return content, err
		}
		f.closers = append(f.closers, source.file)
	}
	if info, err := source.file.Stat(); err == nil && info.Size() > 0 && info.Mode().IsRegular() {
		size = info.Size()
		content.section = io.NewSectionReader(source, 0, size)
	}
	if f.pipe == nil && (path == "-" || size < 0) {
		f.pipe, source.head = source, &bytes.Buffer{}
	}
	if options.StartProgress != nil {
		progress := options.StartProgress(size)
		source.progress, f.closers = progress, append(f.closers, progress)
	}
	content.Reader = bufio.NewReaderSize(source, c37118source.CaptureHeadBytes)
	return content, nil
}

// observedFile copies what is read to progress. It ignores the errors of that, because a file
// that grows overflows a progress bar.
type observedFile struct {
	file     *os.File
	progress io.Writer
	// head, if not nil, also receives what Read returns.
	head *bytes.Buffer
}

func (f *observedFile) Read(buffer []byte) (int, error) {
	size, err := f.file.Read(buffer)
	if f.head != nil {
		f.head.Write(buffer[:size])
	}
	_, _ = f.progress.Write(buffer[:size])
	return size, err
}

func (f *observedFile) ReadAt(buffer []byte, offset int64) (int, error) {
	size, err := f.file.ReadAt(buffer, offset)
	_, _ = f.progress.Write(buffer[:size])
	return size, err
}

// FindMainPath returns the configuration file if path is another file of a COMTRADE record, and otherwise path.
func FindMainPath(path string) string {
	if hasExtension(path, ".dat") || hasExtension(path, ".hdr") || hasExtension(path, ".inf") {
		return cmp.Or(findSibling(path, ".cfg"), path)
	}
	return path
}

func hasExtension(path, extension string) bool {
	return strings.EqualFold(filepath.Ext(path), extension)
}

// findSibling returns the file that differs from path in its extension, in lower or upper case, or "".
func findSibling(path, extension string) string {
	stem := strings.TrimSuffix(path, filepath.Ext(path))
	for _, candidate := range []string{stem + extension, stem + strings.ToUpper(extension)} {
		if _, err := os.Stat(candidate); err == nil {
			return candidate
		}
	}
	return ""
}
