// Package protocol contains the decisions of the journal's replication
// protocol: when a record is committed, when a write is admitted, where a
// sealed journal ends, and when a writer has failed. It performs no I/O and
// reads no clock.
package protocol

import (
	"cmp"
	"slices"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/platform/admission"
)

// Tracker is the writer's view of its journal group.
//
// Invariant: every record up to Commit was durable on a majority, by
// acknowledgements of connections that were current at the time.
type Tracker struct {
	members        []member
	commit         uint64
	confirmedRound uint64
	usage          *pb.JournalUsage
}

// member is what one replica has reported on its current connection.
type member struct {
	durable uint64
	round   uint64
	usage   *pb.JournalUsage
}

// NewTracker returns the tracker of an empty journal.
func NewTracker(groupSize int) *Tracker { return &Tracker{members: make([]member, groupSize)} }

// Reset discards the acknowledgements of a member, which may have restarted
// with an older disk. The caller must then ignore the member's previous
// connection, name Commit on the new one, and send every later record on it.
func (t *Tracker) Reset(index int) {
	t.members[index] = member{}
	t.usage = t.selectUsage()
}

// acknowledge applies a response of the member's current connection.
func (t *Tracker) acknowledge(index int, response *pb.AppendResponse) {
	m := &t.members[index]
	m.durable, m.round = max(m.durable, response.Durable), max(m.round, response.Round)
	if response.Usage != nil {
		m.usage = response.Usage
		t.usage = t.selectUsage()
	}
	t.commit = max(t.commit, t.reachedByMajority(func(m member) uint64 { return m.durable }))
	t.confirmedRound = max(t.confirmedRound, t.reachedByMajority(func(m member) uint64 { return m.round }))
}

// reachedByMajority returns the highest value that a majority has reached.
func (t *Tracker) reachedByMajority(get func(member) uint64) uint64 {
	values := make([]uint64, 0, 8)
	for _, m := range t.members {
		values = append(values, get(m))
	}
	slices.Sort(values)
	return values[len(values)-cluster.Majority(len(values))]
}

// Commit returns the commit index.
func (t *Tracker) Commit() uint64 { return t.commit }

// ConfirmedRound returns the highest read barrier round for which a majority
// has confirmed that the journal is not sealed.
func (t *Tracker) ConfirmedRound() uint64 { return t.confirmedRound }

// Usage returns the report of the fullest member of the emptiest majority, or
// nil if no majority has reported.
func (t *Tracker) Usage() *pb.JournalUsage { return t.usage }

func (t *Tracker) selectUsage() *pb.JournalUsage {
	reports := make([]*pb.JournalUsage, 0, 8)
	for _, m := range t.members {
		if m.usage != nil {
			reports = append(reports, m.usage)
		}
	}
	majority := cluster.Majority(len(t.members))
	if len(reports) < majority {
		return nil
	}
	slices.SortFunc(reports, func(a, b *pb.JournalUsage) int { return cmp.Compare(getFreeBytes(b), getFreeBytes(a)) })
	return reports[majority-1]
}

// HasFillingMember reports whether a member with a smaller quota than the majority needs a flush to keep accepting records.
// That of a member without any quota would not help.
func (t *Tracker) HasFillingMember() bool {
	return slices.ContainsFunc(t.members, func(m member) bool {
		return m.usage.GetQuotaBytes() > 0 && m.usage.QuotaBytes < t.usage.GetQuotaBytes() &&
			getQuotaSpace(m.usage).GetUtilization() >= fillingMemberUtilization
	})
}

// fillingMemberUtilization is where all nodes flush by default if a majority is that full.
const fillingMemberUtilization = 0.75

func getFreeBytes(usage *pb.JournalUsage) int64 { return usage.QuotaBytes - usage.UsedBytes }

// GetPressure returns the space signal of a group for a writer with unflushedBytes in its journal. usage may be nil.
//
// The directories fill before the quota, because the shared log retains released records. Without flushes, all writes
// would then wait while each replica compresses them. That wait ends by itself, so a directory never counts as full.
func GetPressure(usage *pb.JournalUsage, unflushedBytes int64) admission.Pressure {
	if usage == nil {
		return admission.Pressure{}
	}
	directoryUtilization := float64(min(usage.DirectoryPercent, 99)) / 100
	meanBytes := float64(max(usage.UsedBytes, 1)) / float64(max(usage.WriterCount, 1))
	return admission.Pressure{
		Utilization: max(getQuotaSpace(usage).GetUtilization(), directoryUtilization),
		RelativeUse: float64(unflushedBytes) / meanBytes,
	}
}

func getQuotaSpace(usage *pb.JournalUsage) admission.Space {
	return admission.Space{UsedBytes: usage.UsedBytes, LimitBytes: usage.QuotaBytes}
}

// MaxLoggedBytes bounds a replica's records without a segment file, and so the rewrites that a takeover needs.
const MaxLoggedBytes = 4 << 30

// GetQuotaUtilization returns the used fraction of the quota, or zero if usage is nil.
func GetQuotaUtilization(usage *pb.JournalUsage) float64 {
	if usage == nil {
		return 0
	}
	return getQuotaSpace(usage).GetUtilization()
}

// IsNearlyFull reports whether a group is close to its quota. usage may be nil.
func IsNearlyFull(usage *pb.JournalUsage) bool {
	return usage != nil && usage.UsedBytes >= usage.QuotaBytes/10*8
}

// MaxWindowBytes bounds the uncommitted bytes of a journal.
const MaxWindowBytes = 16 << 20

// Admission is the answer to a request for journal space.
type Admission int

// The admissions.
const (
	Admit      Admission = iota
	WindowFull           // Wait for a commit.
	QuotaFull            // Wait for a release.
	MemoryFull           // Wait for a rewrite or a release.
	NoMajority           // Wait for a replica.
)

// The reserve of a replica's memory is less than what its rewrites free, whatever its quota.
const (
	maxMemoryReserveBytes = 64 << 20
	memoryReserveDivisor  = 64 // Of the quota.
)

// checkReserve assumes the same arguments for each writer of the group, because a
// producer's streams are spread over all nodes.
func (t *Tracker) checkReserve(uncommittedBytes, reservedBytes int64) Admission {
	usage := t.Usage()
	if usage == nil {
		return NoMajority
	}
	writerCount := max(usage.WriterCount, 1)
	groupReserveBytes := reservedBytes * writerCount
	quotaBytes := getQuotaSpace(usage).GetFreeBytes(groupReserveBytes)
	memoryBytes := t.getFreeMemoryBytes() - min(groupReserveBytes, usage.QuotaBytes/memoryReserveDivisor, maxMemoryReserveBytes)
	switch {
	case quotaBytes <= 0:
		return QuotaFull
	case memoryBytes <= 0:
		return MemoryFull
	case uncommittedBytes*writerCount >= min(quotaBytes, memoryBytes):
		return WindowFull
	default:
		return Admit
	}
}

func (t *Tracker) getFreeMemoryBytes() int64 {
	return int64(t.reachedByMajority(func(m member) uint64 { return uint64(max(m.usage.GetFreeMemoryBytes(), 0)) }))
}

// admit decides whether size more bytes may be journaled while uncommittedBytes
// are in flight. The journal's credit is an equal share of the free quota and
// memory. One request may exceed it, so that a small remainder cannot block a large request.
func (t *Tracker) admit(uncommittedBytes, size int64) Admission {
	usage := t.Usage()
	freeMemoryBytes := t.getFreeMemoryBytes()
	switch {
	case usage == nil:
		return NoMajority
	case getFreeBytes(usage) <= 0:
		return QuotaFull
	case freeMemoryBytes == 0:
		return MemoryFull
	case uncommittedBytes > 0 && uncommittedBytes+size > min(MaxWindowBytes, min(getFreeBytes(usage), freeMemoryBytes)/max(usage.WriterCount, 1)):
		return WindowFull
	default:
		return Admit
	}
}
