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

	"github.com/phasordb/phasordb/internal/formats/csvw"
	"github.com/phasordb/phasordb/internal/formats/table"
)

// partialFileInfix is in the name of a file that is being written.
const partialFileInfix = ".partial-"

// maxLinkCount ends a cycle of symbolic links.
const maxLinkCount = 40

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
// COMTRADE in a .cfg file is accompanied by a .dat file, and CSV by a metadata file.
func (k Kind) RunToFile(ctx context.Context, request Request, path string) error {
	progress := request.Output
	run := func(output *bufio.Writer) error {
		request.Output = io.MultiWriter(output, progress)
		return k.Run(ctx, &request)
	}
	if request.Format.Name == "csv" {
		var columns []csvw.Column
		newWriter := request.Format.NewWriter
		request.Format.NewWriter = func(output io.Writer, schema table.Schema) table.Writer {
			columns = schema.ListCSVColumns()
			return newWriter(output, schema)
		}
		if err := writeFile(path, run); err != nil {
			return err
		}
		if target := findReplaceableFile(path); target != "" && target != path { // A reader can open the link or its target.
			if err := replaceCSVMetadata(target, columns); err != nil {
				return err
			}
		}
		return replaceCSVMetadata(path, columns)
	}
	extension := filepath.Ext(path)
	if request.Format.Name != "comtrade" || !strings.EqualFold(extension, ".cfg") {
		return writeFile(path, run)
	}
	dataExtension := ".dat"
	if extension == ".CFG" { // python-comtrade looks for a data file in the same letter case.
		dataExtension = ".DAT"
	}
	return writeFile(path, func(configuration *bufio.Writer) error {
		request.Format.NewWriter = func(data io.Writer, schema table.Schema) table.Writer {
			return table.NewCOMTRADEWriter(configuration, data, schema)
		}
		return writeFile(strings.TrimSuffix(path, extension)+dataExtension, func(data *bufio.Writer) error {
			if err := run(data); err != nil {
				return err
			}
			return configuration.Flush() // It can fail, so it precedes the replacement of the data file.
		})
	})
}

// replaceCSVMetadata saves the metadata of a regular CSV file, and removes that of an earlier export to its path.
func replaceCSVMetadata(csvPath string, columns []csvw.Column) error {
	metadataPath := csvPath + csvw.PathSuffix
	if _, err := os.Lstat(metadataPath); err == nil {
		if err := os.Remove(metadataPath); err != nil {
			return err
		}
	}
	if findReplaceableFile(csvPath) == "" {
		return nil
	}
	return writeFile(metadataPath, func(output *bufio.Writer) error { return csvw.WriteMetadata(output, csvPath, columns) })
}

// findReplaceableFile returns the path of the regular or absent file to which path leads. It returns "" for a device,
// a pipe or an open descriptor, such as /dev/stdout.
func findReplaceableFile(path string) string {
	for range maxLinkCount {
		directory, name := filepath.Split(path)
		directory, err := filepath.EvalSymlinks(directory)
		if err != nil || directory == "/dev/fd" || strings.HasPrefix(directory, "/proc/") {
			break
		}
		path = filepath.Join(directory, name)
		if info, err := os.Lstat(path); err != nil || info.Mode().IsRegular() {
			return path
		}
		if path, err = os.Readlink(path); err != nil {
			break
		}
		if !filepath.IsAbs(path) {
			path = directory + string(filepath.Separator) + path // Join would resolve ".." before the links.
		}
	}
	return ""
}

// writeFile replaces a regular file atomically, also through a link, and writes to any other directly.
func writeFile(path string, write func(*bufio.Writer) error) error {
	temporaryPath := path
	if target := findReplaceableFile(path); target != "" {
		path, temporaryPath = target, fmt.Sprint(target, partialFileInfix, os.Getpid())
	}
	file, err := os.Create(temporaryPath)
	if err != nil {
		return err
	}
	if previous, err := os.Stat(path); err == nil && temporaryPath != path {
		_ = file.Chmod(previous.Mode().Perm()) // Some file systems have no permissions.
	}
	buffered := bufio.NewWriterSize(file, 1<<20)
	if err = write(buffered); err == nil {
		err = buffered.Flush()
	}
	if err == nil && temporaryPath != path { // After a power failure, the rename could otherwise precede the content.
		err = file.Sync()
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
