package export

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"sync"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/phasordb/phasordb/internal/formats/table"
	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/series"
)

// The contents of the directory of a partitioned export.
const (
	manifestName         = "export.json"
	streamTableName      = "streams.parquet"
	pointsDirectoryName  = "points"
	completionMarkerName = "_SUCCESS"
)

const maxConcurrentPartitions = 4

// exportManifest is the plan of a partitioned export. It fixes relative times, so that a resumed export has the same partitions.
type exportManifest struct {
	// Parameters are those of the command, as a URL encodes them.
	Parameters string `json:"parameters"`
	Scan       Scan   `json:"scan"`
	// SnapshotID is that of Scan.Snapshot, whose name can be reused.
	SnapshotID string `json:"snapshot_id,omitzero"`
}

// ExportProgress counts the partitions of an export.
type ExportProgress struct{ Total, Complete, Resumed int }

// ExportPartitions writes the points that the parameters select to directory, as one Parquet file for each partition and one with the tags.
// It resumes an export with the same parameters. Calls of reportProgress and of r.ReportWarning are not concurrent.
func (r *Request) ExportPartitions(ctx context.Context, directory string, reportProgress func(ExportProgress)) error {
	r.Format = table.Formats["parquet"]
	manifest, err := r.openManifest(ctx, directory)
	if err != nil {
		return err
	}
	getPath := func(index int) string {
		return filepath.Join(directory, pointsDirectoryName, fmt.Sprintf("part-%05d.parquet", index))
	}
	var missingIndexes []int
	for index := range manifest.Scan.Partitions {
		if _, err := os.Stat(getPath(index)); err != nil {
			missingIndexes = append(missingIndexes, index)
		}
	}
	progress := ExportProgress{Total: len(manifest.Scan.Partitions), Resumed: len(manifest.Scan.Partitions) - len(missingIndexes)}
	progress.Complete = progress.Resumed
	reportProgress(progress)
	var mutex sync.Mutex
	err = task.System.ForEach(ctx, len(missingIndexes), maxConcurrentPartitions, func(ctx context.Context, position int) error {
		warnings, err := r.exportPartition(ctx, manifest.Scan.Partitions[missingIndexes[position]], manifest.SnapshotID, getPath(missingIndexes[position]))
		if err != nil {
			return err
		}
		mutex.Lock()
		defer mutex.Unlock()
		for _, warning := range warnings {
			r.ReportWarning(warning)
		}
		progress.Complete++
		reportProgress(progress)
		return nil
	})
	if err != nil {
		return series.AsError(err).WithPrefix("the export has %d of %d partitions, and the same command resumes it", progress.Complete, progress.Total)
	}
	return os.WriteFile(filepath.Join(directory, completionMarkerName), nil, 0o666)
}

func (r *Request) exportPartition(ctx context.Context, partition ScanPartition, snapshotID, path string) (warnings []series.Warning, _ error) {
	_, encoded, _ := strings.Cut(partition.Path, "?")
	parameters, err := url.ParseQuery(encoded)
	if err != nil {
		return nil, err
	}
	if snapshotID != "" {
		parameters.Set("snapshot_id", snapshotID)
	}
	err = Kinds["batch/raw"].RunToFile(ctx, Request{
		Client: r.Client, Parameters: parameters, Format: r.Format, Output: io.Discard, IsCommand: true,
		ReportWarning: func(warning series.Warning) { warnings = append(warnings, warning) },
	}, path)
	return warnings, err
}

// openManifest returns the plan of the export in directory. If there is none, it stores the table of streams, and then a new plan.
func (r *Request) openManifest(ctx context.Context, directory string) (manifest exportManifest, _ error) {
	if err := CheckParameters(r.Parameters, ScanParameters); err != nil {
		return manifest, err
	}
	manifestPath, pointsDirectory := filepath.Join(directory, manifestName), filepath.Join(directory, pointsDirectoryName)
	if encoded, err := os.ReadFile(manifestPath); !errors.Is(err, fs.ErrNotExist) {
		if err == nil {
			err = json.Unmarshal(encoded, &manifest)
		}
		if err != nil {
			return manifest, fmt.Errorf("read %s: %w", manifestPath, err)
		}
		if manifest.Parameters != r.Parameters.Encode() {
			return manifest, invalidf("%s has an export with other parameters (%.200s); choose another directory", directory, manifest.Parameters)
		}
		if err := r.checkResumedSnapshot(ctx, manifest); err != nil {
			return manifest, series.AsError(err).WithPrefix("resume the export in %s", directory)
		}
		return manifest, removePartialFiles(pointsDirectory)
	}
	if entries, _ := os.ReadDir(pointsDirectory); len(entries) > 0 {
		return manifest, invalidf("%s is not empty, but %s does not exist; choose another directory", pointsDirectory, manifestPath)
	}
	plan, rowCount, err := r.parseScan()
	if err != nil {
		return manifest, err
	}
	manifest.Parameters = r.Parameters.Encode()
	if manifest.Scan, err = r.planScan(ctx, plan, rowCount); err != nil {
		return manifest, err
	}
	if manifest.Scan.Snapshot != "" {
		manifest.SnapshotID = manifest.Scan.snapshotID.String()
	}
	if len(manifest.Scan.Partitions) == 0 {
		return manifest, series.Errorf(series.CodeNotFound, "the selected streams have no point to export")
	}
	if err := os.MkdirAll(pointsDirectory, 0o777); err != nil {
		return manifest, err
	}
	err = writeFile(filepath.Join(directory, streamTableName), func(output *bufio.Writer) error {
		return writeStreamTable(ctx, output, r.Format, series.SortStreams(manifest.Scan.streams, 0))
	})
	if err != nil {
		return manifest, err
	}
	return manifest, writeFile(manifestPath, func(output *bufio.Writer) error { return json.MarshalWrite(output, manifest, jsontext.Multiline(true)) })
}

// checkResumedSnapshot fails unless the snapshot of manifest, if it has one, is the one from which its files were written.
func (r *Request) checkResumedSnapshot(ctx context.Context, manifest exportManifest) error {
	if manifest.Scan.Snapshot == "" {
		return nil
	}
	if manifest.SnapshotID == "" {
		return invalidf("%s of release 0.5.0 lacks the ID of snapshot %q, which may have been replaced; choose another directory", manifestName, manifest.Scan.Snapshot)
	}
	snapshot, err := r.Client.GetSnapshot(ctx, manifest.Scan.Snapshot)
	if err != nil {
		return err
	}
	return checkSnapshotID(snapshot, manifest.SnapshotID)
}

// removePartialFiles removes what a killed export has left, which a reader of the directory would take for partitions.
func removePartialFiles(directory string) error {
	if err := os.MkdirAll(directory, 0o777); err != nil {
		return err
	}
	entries, err := os.ReadDir(directory)
	for _, entry := range entries {
		if strings.HasPrefix(entry.Name(), "part-") && strings.Contains(entry.Name(), partialFileInfix) {
			err = errors.Join(err, os.Remove(filepath.Join(directory, entry.Name())))
		}
	}
	return err
}
