package protocol

import (
	"time"

	"github.com/phasordb/phasordb/internal/journal/record"
	"github.com/phasordb/phasordb/internal/pb"
)

const (
	// While maxSmallRecords are uncommitted, whatever arrives shares the next
	// record. A record of fullRecordBytes does not wait.
	maxSmallRecords = 2
	fullRecordBytes = 256 << 10
	// A record of mediumRecordBytes is worth its messages, so it waits only behind maxMediumRecords.
	maxMediumRecords  = 8
	mediumRecordBytes = 16 << 10
	// The distance between sites is no load, so each distancePerRecord of it permits another small record.
	distancePerRecord = 5 * time.Millisecond
	// MaxSegmentBytes is the size at which a segment is closed.
	MaxSegmentBytes = 32 << 20
)

// These limits correspond to fullRecordBytes, MaxWindowBytes and MaxSegmentBytes,
// for mutations that compress very well. See journal/decisions/decoded-size.md.
var (
	fullRecordSize = record.DecodedSize{PointCount: 1 << 19, MemoryBytes: 4 << 20}
	maxWindowSize  = record.DecodedSize{PointCount: 16 << 20, MemoryBytes: 64 << 20}
	maxSegmentSize = record.DecodedSize{PointCount: 32 << 20, MemoryBytes: 64 << 20}
)

// Appender is the state machine of a journal's writer. It groups mutations
// into records, and runs each completion function once the mutations before it
// are committed.
type Appender struct {
	*Tracker
	output           Output
	maxSegmentBytes  int
	builder          record.Builder
	completions      []func() // Of the next record.
	uncommitted      []sentRecord
	uncommittedBytes int64
	uncommittedSize  record.DecodedSize
	round            uint64
	requestedRound   uint64
	// smallRecordLimit is the number of uncommitted records behind which a small one waits.
	smallRecordLimit int
	// activeWriterCount is that of the last response. Release 0.4.0 reports zero.
	activeWriterCount int64

	isInInterval, mayRepeatInterval bool
}

// Output sends an Appender's messages to every connected member, without blocking.
// Records keep their order, and a heartbeat may overtake them.
type Output struct {
	SendRecord    func(*record.Draft)
	SendHeartbeat func(*pb.AppendRequest)
	// StartInterval has EndInterval called after the given time.
	StartInterval func(time.Duration)
}

type sentRecord struct {
	record      *record.Draft
	size        record.DecodedSize
	completions []func()
}

// Entry is a mutation and its layout.
type Entry struct {
	Layout   *record.Layout
	Mutation *pb.Mutation
}

// NewAppender returns the writer of an empty journal.
func NewAppender(groupSize, maxSegmentBytes int, output Output) *Appender {
	return &Appender{Tracker: NewTracker(groupSize), maxSegmentBytes: maxSegmentBytes, output: output, smallRecordLimit: maxSmallRecords}
}

// SetDistance takes the shortest recent time of a commit, in a group that spans sites.
func (a *Appender) SetDistance(commitTime time.Duration) {
	a.smallRecordLimit = min(maxSmallRecords+int(commitTime/distancePerRecord), maxMediumRecords)
}

// Admit decides whether size more bytes may be appended.
func (a *Appender) Admit(size int64) Admission {
	decision := a.admit(a.getAdmittedBytes(), size)
	if decision == Admit && a.uncommittedSize.Reaches(maxWindowSize) {
		return WindowFull
	}
	return decision
}

// CheckReserve decides whether a producer may write that must leave reservedBytes to others.
func (a *Appender) CheckReserve(reservedBytes int64) Admission {
	return a.checkReserve(a.getAdmittedBytes(), reservedBytes)
}

func (a *Appender) getAdmittedBytes() int64 {
	return a.uncommittedBytes + int64(a.builder.PendingBytes())
}

// Append journals entries, which must not be empty.
func (a *Appender) Append(entries []Entry, completion func()) {
	for _, entry := range entries {
		if a.isRecordFull() {
			a.cut(false)
		}
		a.builder.Add(entry.Layout, entry.Mutation)
	}
	a.completions = append(a.completions, completion)
	a.cutIfDue()
}

// CloseSegment ends the current segment, with an empty record if necessary.
// completion receives the segment's last sequence number.
func (a *Appender) CloseSegment(completion func(last uint64)) {
	last := a.builder.Last() + 1
	a.completions = append(a.completions, func() { completion(last) })
	a.cut(true)
}

// UncommittedBytes returns the size of the records that await a majority.
func (a *Appender) UncommittedBytes() int64 { return a.uncommittedBytes }

// HasOpenSegment reports whether a mutation follows the last closed segment.
func (a *Appender) HasOpenSegment() bool { return a.builder.SegmentBytes() > 0 }

func (a *Appender) isRecordFull() bool {
	return a.builder.PendingBytes() >= fullRecordBytes || a.builder.PendingSize().Reaches(fullRecordSize)
}

func (a *Appender) isSegmentFull() bool {
	return a.builder.SegmentBytes() >= a.maxSegmentBytes || a.builder.SegmentSize().Reaches(maxSegmentSize)
}

func (a *Appender) cutIfDue() {
	maxRecords := a.smallRecordLimit
	if a.builder.PendingBytes() >= mediumRecordBytes {
		maxRecords = maxMediumRecords
	}
	if a.isRecordFull() || (a.builder.PendingBytes() > 0 && len(a.uncommitted) < maxRecords && !a.isPaced()) {
		a.startIntervalIfShared()
		a.cut(false)
	}
}

func (a *Appender) cut(closesSegment bool) {
	size := a.builder.PendingSize()
	next := a.builder.Cut(a.commit, closesSegment || a.isSegmentFull())
	a.uncommitted = append(a.uncommitted, sentRecord{next, size, a.completions})
	a.uncommittedSize.Add(size)
	a.uncommittedBytes += int64(next.BodyBytes)
	a.completions = nil
	a.output.SendRecord(next)
}

// Connect returns the first requests for a new connection to a member, and the
// records that must follow them. It sets open.Commit.
func (a *Appender) Connect(member int, open *pb.AppendRequest_Open) (requests []*pb.AppendRequest, records []*record.Draft) {
	a.Reset(member)
	open.Commit = a.commit
	for _, sent := range a.uncommitted {
		records = append(records, sent.record)
	}
	return []*pb.AppendRequest{{Open: open}, a.makeHeartbeat()}, records
}

// Receive applies a response of a member's current connection. It appends the
// completions that are due to completions, in journal order.
func (a *Appender) Receive(member int, response *pb.AppendResponse, completions []func()) []func() {
	a.acknowledge(member, response)
	a.activeWriterCount = response.ActiveWriterCount
	for len(a.uncommitted) > 0 && a.uncommitted[0].record.Sequence <= a.commit {
		completions = append(completions, a.uncommitted[0].completions...)
		a.uncommittedBytes -= int64(a.uncommitted[0].record.BodyBytes)
		a.uncommittedSize.Subtract(a.uncommitted[0].size)
		a.uncommitted[0] = sentRecord{}
		a.uncommitted = a.uncommitted[1:]
	}
	a.cutIfDue()
	a.startRoundIfDue()
	return completions
}

// RequestRound returns a read barrier round that begins after this call. The
// barrier has passed once ConfirmedRound reaches it. Callers share rounds.
func (a *Appender) RequestRound() uint64 {
	a.requestedRound = a.round + 1
	a.startRoundIfDue()
	return a.requestedRound
}

func (a *Appender) startRoundIfDue() {
	if a.requestedRound > a.round && a.confirmedRound == a.round {
		a.round++
		a.SendHeartbeat()
	}
}

// SendHeartbeat tells the members that the writer is alive, and its commit index.
func (a *Appender) SendHeartbeat() { a.output.SendHeartbeat(a.makeHeartbeat()) }

func (a *Appender) makeHeartbeat() *pb.AppendRequest {
	return &pb.AppendRequest{Round: a.round, Commit: a.commit}
}
