package series

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"time"
)

// SnapshotID identifies a snapshot. A later snapshot with the same name has another ID. Zero is no snapshot.
type SnapshotID uint64

func (id SnapshotID) String() string { return fmt.Sprintf("%016x", uint64(id)) }

// Snapshot describes an immutable, named version of all streams or of some.
type Snapshot struct {
	ID           SnapshotID
	Name         string
	CreationTime int64 // In Unix nanoseconds.
	// IsPartial reports that the snapshot is a copy of some streams or of an interval.
	IsPartial bool
	Interval  Interval
	// The SizeBytes of a whole snapshot changes and must be measured. So must its counts, if they are zero.
	Cost SnapshotCost
	// HasUnlistedNames reports a snapshot without placement keys whose names resolve as in release 0.4.0. It has a stream
	// that was deleted before the cluster listed the names of that release. Only the opening of a snapshot sets it.
	HasUnlistedNames bool
}

// SnapshotCost says what a snapshot holds.
type SnapshotCost struct {
	StreamCount, PointCount uint64
	// SizeBytes is the stored data that the snapshot holds and the live streams do not.
	SizeBytes uint64
}

// Add adds the cost of another part of the snapshot.
func (c *SnapshotCost) Add(other SnapshotCost) {
	c.StreamCount += other.StreamCount
	c.PointCount += other.PointCount
	c.SizeBytes += other.SizeBytes
}

// SnapshotSelection says what a new snapshot holds. The zero value is everything.
type SnapshotSelection struct {
	// Streams, if not empty, lists the streams. They must exist, and Filter must then be the zero value.
	Streams []StreamID
	Filter  StreamFilter
	// Interval is nil for all time.
	Interval *Interval
}

// GetInterval returns the selected interval.
func (s SnapshotSelection) GetInterval() Interval {
	if s.Interval == nil {
		return AllTime
	}
	return *s.Interval
}

func (s SnapshotSelection) hasFilter() bool {
	return s.Filter.Prefix != "" || s.Filter.Contains != "" || len(s.Filter.Tags) > 0 || len(s.Filter.Comparisons) > 0
}

// IsPartial reports whether s can omit a stream or a point.
func (s SnapshotSelection) IsPartial() bool {
	return len(s.Streams) > 0 || s.hasFilter() || s.GetInterval() != AllTime
}

// Validate returns an error with CodeInvalid if s is contradictory.
func (s SnapshotSelection) Validate() error {
	if len(s.Streams) > 0 && s.hasFilter() {
		return Errorf(CodeInvalid, "a list of streams cannot be combined with prefix, contains or tags")
	}
	if interval := s.GetInterval(); interval.End <= interval.Start {
		return Errorf(CodeInvalid, "the interval of the snapshot is empty: start=%d end=%d", interval.Start, interval.End)
	}
	return nil
}

var snapshotNamePattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._:-]{0,127}$`)

// ValidateSnapshotName returns an error with CodeInvalid unless a snapshot can have name.
func ValidateSnapshotName(name string) error {
	if !snapshotNamePattern.MatchString(name) {
		return Errorf(CodeInvalid,
			"snapshot name %.64q is invalid: expected 1 to 128 ASCII letters, digits and the characters ._:-, "+
				"starting with a letter or a digit", name)
	}
	return nil
}

// backupSnapshotPrefix has a character that ValidateSnapshotName refuses, so no other snapshot can have it.
const backupSnapshotPrefix = "running-data-backup-@"

// FormatBackupSnapshotName returns the name of the snapshot that exists while a data backup to a destination runs.
func FormatBackupSnapshotName(destinationID uint64) string {
	return fmt.Sprintf("%s%016x", backupSnapshotPrefix, destinationID)
}

// IsBackupSnapshotName reports whether name is a result of FormatBackupSnapshotName.
func IsBackupSnapshotName(name string) bool { return strings.HasPrefix(name, backupSnapshotPrefix) }

// scanSnapshotPrefix also has a character that ValidateSnapshotName refuses.
const scanSnapshotPrefix = "scan@"

// MaxScanLifetime bounds the time for which a scan keeps its snapshot.
const MaxScanLifetime = 7 * 24 * time.Hour

// FormatScanSnapshotName returns the name of a snapshot that the cluster deletes after expiry, which is rounded up to a second.
// It belongs to actor, which is that of an AuditEntry.
func FormatScanSnapshotName(expiry time.Time, id uint32, actor string) string {
	return fmt.Sprintf("%s%d-%08x-%s", scanSnapshotPrefix, expiry.Add(time.Second-1).Unix(), id, FormatScanOwner(actor))
}

// FormatScanOwner returns the owner in the names of the scans of actor.
func FormatScanOwner(actor string) string {
	digest := sha256.Sum256([]byte(actor))
	return hex.EncodeToString(digest[:8])
}

var scanSnapshotNamePattern = regexp.MustCompile(`^` + scanSnapshotPrefix + `([1-9][0-9]{0,11})-[0-9a-f]{8}-([0-9a-f]{16})$`)

// ParseScanSnapshotName returns an empty owner unless name is a result of FormatScanSnapshotName.
func ParseScanSnapshotName(name string) (expiry time.Time, owner string) {
	fields := scanSnapshotNamePattern.FindStringSubmatch(name)
	if fields == nil {
		return expiry, ""
	}
	seconds, _ := strconv.ParseInt(fields[1], 10, 64) // The pattern bounds it.
	return time.Unix(seconds, 0), fields[2]
}

// IsScanSnapshotName reports whether name is a result of FormatScanSnapshotName.
func IsScanSnapshotName(name string) bool {
	_, owner := ParseScanSnapshotName(name)
	return owner != ""
}
