package export

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"

	"github.com/phasordb/phasordb/internal/formats/table"
)

// FindFileFormat returns the name of the format for the extension of path, or "".
func FindFileFormat(path string) string {
	extension := strings.ToLower(filepath.Ext(path))
	if extension == ".cfg" {
		return "comtrade"
	}
	for name, format := range table.Formats {
		if extension == format.Extension {
			return name
		}
	}
	return ""
}

// RunToFile is Run with the file at path as the output, which exists only if
// the result is complete. request.Output receives a copy, to show progress.
// COMTRADE in a .cfg file is accompanied by a .dat file.
func (k Kind) RunToFile(ctx context.Context, request Request, path string) error {
	progress := request.Output
	run := func(output io.Writer) error {
		request.Output = io.MultiWriter(output, progress)
		return k.Run(ctx, &request)
	}
	extension := filepath.Ext(path)
	if request.Format.Name != "comtrade" || !strings.EqualFold(extension, ".cfg") {
		return writeFile(path, run)
	}
	dataExtension := ".dat"
	if extension == ".CFG" { // python-comtrade looks for a data file in the same letter case.
		dataExtension = ".DAT"
	}
	return writeFile(path, func(configuration io.Writer) error {
		request.Format.NewWriter = func(data io.Writer, schema table.Schema) table.Writer {
			return table.NewCOMTRADEWriter(configuration, data, schema)
		}
		return writeFile(strings.TrimSuffix(path, extension)+dataExtension, run)
	})
}

// writeFile replaces a regular file atomically, and writes to a device, a pipe
// or a link directly.
func writeFile(path string, write func(io.Writer) error) error {
	temporaryPath := fmt.Sprintf("%s.partial-%d", path, os.Getpid())
	if info, err := os.Lstat(path); err == nil && !info.Mode().IsRegular() {
		temporaryPath = path
	}
	file, err := os.Create(temporaryPath)
	if err != nil {
		return err
	}
	buffered := bufio.NewWriterSize(file, 1<<20)
	if err = write(buffered); err == nil {
		err = buffered.Flush()
	}
	switch err = errors.Join(err, file.Close()); {
	case temporaryPath == path:
		return err
	case err != nil:
		return errors.Join(err, os.Remove(temporaryPath))
	default:
		return os.Rename(temporaryPath, path)
	}
}
