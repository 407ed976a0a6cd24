package export

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/phasordb/phasordb/internal/formats/table"
	"github.com/phasordb/phasordb/internal/platform/delegation"
	"github.com/phasordb/phasordb/internal/platform/formernames"
	"github.com/phasordb/phasordb/internal/query"
	"github.com/phasordb/phasordb/series"
)

const (
	defaultScanLifetime = 6 * time.Hour
	// maxPathBytes bounds the paths of all partitions, each of which repeats the parameters of the scan.
	maxPathBytes = 64 << 20
	// partitionBytes is the memory of a partition, apart from its path.
	partitionBytes = 256
)

// ScanParameters are those of a scan. Each partition repeats those in partitionParameters.
var (
	partitionParameters = strings.Fields("prefix contains tag exclude_status count_flagged width mean rate interpolation max_gap run snapshot layout")
	ScanParameters      = append(strings.Fields("stream id start end time_unit partition_rows expires_in"), partitionParameters...)
)

// Scan is a batch query that is divided into partitions.
type Scan struct {
	// Snapshot is the state that all partitions read.
	Snapshot string `json:"snapshot,omitzero"`
	// Expires is the time in Unix nanoseconds from which the cluster deletes the snapshot. It is 0 for one that the scan has not created.
	Expires     int64           `json:"expires,omitzero"`
	StreamCount int             `json:"stream_count"`
	Partitions  []ScanPartition `json:"partitions"`
	// snapshotID is that of Snapshot.
	snapshotID series.SnapshotID
	// streams has the selected streams.
	streams []series.Stream
}

// ScanPartition is a query that any node answers.
type ScanPartition struct {
	// Path is that of a GET request, with its parameters.
	Path string `json:"path"`
	// Owner is the address of the node that owned most of the streams. It has the least to fetch from others.
	Owner             string `json:"owner,omitzero"`
	Start             int64  `json:"start"`
	End               int64  `json:"end"`
	StreamCount       int    `json:"stream_count"`
	EstimatedRowCount uint64 `json:"estimated_row_count"`
}

// CreateScan plans the partitions of the parameters in their snapshot, or else in a new one that expires.
func (r *Request) CreateScan(ctx context.Context) (scan Scan, err error) {
	if err := CheckParameters(r.Parameters, ScanParameters); err != nil {
		return scan, err
	}
	if r.getExecutor().Reader.GetFormerNames().GetPhase() == formernames.Unfinalized {
		return scan, series.Errorf(series.CodeUnavailable, "a scan needs format version 5; retry after phasordb finalize")
	}
	r.Format = table.Formats["arrow"]
	plan, rowCount, err := r.parseScan()
	if err != nil {
		return scan, err
	}
	if r.Parameters.Has("snapshot") {
		if r.Parameters.Has("expires_in") {
			return scan, invalidf("expires_in applies to the snapshot that a scan creates, so it excludes snapshot")
		}
		return r.planScan(ctx, plan, rowCount)
	}
	lifetime, err := r.parseDuration("expires_in")
	if !r.Parameters.Has("expires_in") {
		lifetime = defaultScanLifetime
	}
	if err == nil && (lifetime <= 0 || lifetime > series.MaxScanLifetime) {
		err = invalidf("expires_in=%v, expected a positive duration of up to %v", lifetime, series.MaxScanLifetime)
	}
	if err != nil {
		return scan, err
	}
	name := series.FormatScanSnapshotName(time.Now().Add(lifetime), rand.Uint32(), delegation.GetOrigin(ctx).Actor)
	snapshot, err := r.Client.CreateSnapshot(ctx, name, series.SnapshotSelection{})
	if err != nil {
		return scan, err
	}
	r.Parameters = maps.Clone(r.Parameters)
	r.Parameters.Set("snapshot", name)
	if scan, err = r.planScan(ctx, plan, rowCount); err != nil {
		_ = r.Client.DeleteSnapshotByID(context.WithoutCancel(ctx), snapshot.ID) // It expires anyway.
	}
	expiry, _ := series.ParseScanSnapshotName(name)
	scan.Expires = expiry.UnixNano()
	return scan, err
}

// parseScan checks the parameters as the query of a partition will.
func (r *Request) parseScan() (plan *query.Plan, rowCount int, err error) {
	if r.Parameters.Has("width") {
		plan, err = r.parseWindowPlan()
	} else {
		plan, err = r.parseRawPlan()
	}
	if err == nil {
		_, err = r.usesArrays()
	}
	if err == nil && r.Parameters.Has("width") && r.Parameters.Has("run") || !r.Parameters.Has("width") && r.Parameters.Has("mean") {
		err = invalidf("run applies only without width, and mean only with it")
	}
	if err == nil && plan.Selection.IsEmpty() {
		err = query.ErrNoSelection
	}
	if err == nil {
		rowCount, err = r.parseCount("partition_rows", query.DefaultPartitionRows, 1, math.MaxInt32)
	}
	return plan, rowCount, err
}

func (r *Request) planScan(ctx context.Context, plan *query.Plan, rowCount int) (scan Scan, err error) {
	executor := r.getExecutor()
	if scan.Snapshot = r.Parameters.Get("snapshot"); r.Parameters.Has("snapshot") {
		if executor.Reader.Snapshot, err = r.Client.GetSnapshot(ctx, scan.Snapshot); err != nil {
			return scan, err
		}
		scan.snapshotID = executor.Reader.Snapshot.ID
	}
	executor.WatchExpiry()
	partitions, err := executor.PlanPartitions(ctx, plan, rowCount)
	if err == nil {
		err = executor.CheckExpiry(ctx)
	}
	if err != nil {
		return scan, err
	}
	scan.Partitions = make([]ScanPartition, len(partitions))
	pathBytes := 0
	for index, partition := range partitions {
		path := r.formatPartitionPath(plan, partition)
		if pathBytes += len(path); pathBytes > maxPathBytes {
			return Scan{}, series.Errorf(series.CodeTooLarge, "the paths of %d partitions exceed %d bytes; use a higher partition_rows, a shorter interval or shorter parameters",
				len(partitions), maxPathBytes)
		}
		if err := cmp.Or(ctx.Err(), executor.ReserveMemory(ctx, partitionBytes+len(path))); err != nil {
			return Scan{}, err
		}
		scan.Partitions[index] = ScanPartition{
			Path: path, Start: partition.Interval.Start, End: partition.Interval.End,
			StreamCount: len(partition.Streams), EstimatedRowCount: partition.EstimatedRowCount,
		}
		if index > 0 && partition.Streams[0].ID == partitions[index-1].Streams[0].ID {
			scan.Partitions[index].Owner = scan.Partitions[index-1].Owner
		} else {
			scan.Partitions[index].Owner, scan.streams = r.findMainOwner(partition.Streams), append(scan.streams, partition.Streams...)
		}
	}
	scan.StreamCount = len(scan.streams)
	return scan, nil
}

func (r *Request) findMainOwner(streams []series.Stream) (address string) {
	counts := map[string]int{}
	for _, stream := range streams {
		owner := r.Client.OwnerOf(stream.ID).Address
		if counts[owner]++; counts[owner] > counts[address] {
			address = owner
		}
	}
	return address
}

func (r *Request) formatPartitionPath(plan *query.Plan, partition query.Partition) string {
	parameters := maps.Clone(r.Parameters)
	maps.DeleteFunc(parameters, func(name string, _ []string) bool { return !slices.Contains(partitionParameters, name) })
	maps.Copy(parameters, url.Values{
		"start": {strconv.FormatInt(partition.Interval.Start, 10)}, "end": {strconv.FormatInt(partition.Interval.End, 10)},
		"time_unit": {"ns"}, "format": {r.Format.Name},
	})
	// The name of a scan's own snapshot is never reused. Only with format version 6 does every node accept the parameter.
	reader := r.getExecutor().Reader
	if reader.Snapshot.ID != 0 && !series.IsScanSnapshotName(reader.Snapshot.Name) && reader.GetFormerNames().GetFeatures()&formernames.CheckedNames != 0 {
		parameters.Set("snapshot_id", reader.Snapshot.ID.String())
	}
	if plan.Selection.Filter != nil {
		parameters.Set("ranges", fmt.Sprintf("%d-%d", partition.Ranges.Start, partition.Ranges.End-1))
	} else {
		for _, stream := range partition.Streams {
			var id series.StreamID
			if id.UnmarshalText([]byte(stream.Name)) == nil && id == stream.ID {
				parameters.Add("id", stream.Name)
			} else {
				parameters.Add("stream", stream.Name)
			}
		}
	}
	if plan.Windows != nil {
		return "/v1/batch/windows?" + parameters.Encode()
	}
	return "/v1/batch/raw?" + parameters.Encode()
}

// checkSnapshotID fails if snapshot has replaced the one of its name from which a scan or an export was planned.
func checkSnapshotID(snapshot series.Snapshot, plannedID string) error {
	if snapshot.ID.String() != plannedID {
		return series.Errorf(series.CodeNotFound, "snapshot %q has the ID %s, and the plan has snapshot_id=%.32q, so its snapshot was deleted; "+
			"create a new scan, or export to another directory", snapshot.Name, snapshot.ID, plannedID)
	}
	return nil
}
