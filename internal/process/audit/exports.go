package audit

import (
	"context"
	"hash/maphash"
	"maps"
	"net"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/phasordb/phasordb/internal/platform/admission"
	"github.com/phasordb/phasordb/internal/platform/security"
	"github.com/phasordb/phasordb/series"
)

// Each entry that is queued at once can need its own object, and a query of the log lists them all.
// See journal/decisions/durable-export-entries.md.
const (
	// The first read of a stream by an actor waits for its entry, up to maxExportWait.
	maxExportWait = time.Second
	// An actor has firstReadBurst such entries, and then one in each firstReadInterval. Further first reads share the next of those objects.
	firstReadBurst    = 256
	firstReadInterval = time.Second
	// Of its other reads, repeatedReadBurst are queued at once, and then one in each exportFlushInterval. The rest waits for a flush.
	repeatedReadBurst   = 8
	exportFlushInterval = time.Minute
	// Once an actor has maxExportsPerActor delayed records, or maxStreamsPerActor IDs in them, its further requests share an entry.
	maxExportsPerActor = 256
	maxStreamsPerActor = 1 << 15
	// These bound the IDs of one record, those of all delayed records, and each generation of the known subjects.
	maxRecordStreams  = 1 << 16
	maxPendingStreams = 1 << 20
	maxKnownSubjects  = 1 << 19
)

// export is one read.
type export struct {
	caller     security.Caller
	request    string
	parameters details
	ids        []series.StreamID
	// hasMoreStreams is set if the read can include streams that ids lacks.
	hasMoreStreams bool
	interval       series.Interval
	// isContinuation is set for further streams of a request that has been counted.
	isContinuation bool
}

// exportKey identifies the requests that share an entry.
type exportKey struct{ actor, host, request, parameters string }

// exportRecord is an entry that is not yet queued.
type exportRecord struct {
	entry          series.AuditEntry
	requestCount   int
	streams        map[series.StreamID]bool
	hasMoreStreams bool
	interval       series.Interval
}

type actorState struct {
	recordCount, streamCount  int
	firstReads, repeatedReads *rate.Limiter
	// firstReadKeys selects the delayed records that have a first read. It is nil while queueFirstReads is not scheduled.
	firstReadKeys map[exportKey]bool
}

// ExportRecorder records the exports of authenticated callers. A query never fails because of it.
type ExportRecorder struct {
	Log *Log
	// IsPermitted reports whether the format version permits such entries.
	IsPermitted func() bool

	mutex       sync.Mutex
	records     map[exportKey]*exportRecord // Nil while no flush is scheduled.
	streamCount int                         // Of all records.
	actors      map[string]*actorState
	// A subject is a hash of an actor, a host, a kind of request and a stream. These have the time of an
	// entry for each subject that was read since the last flush, and in the interval before that.
	knownSubjects, previousSubjects map[uint64]int64
	isStopping                      bool
}

var subjectSeed = maphash.MakeSeed()

// isRecorded is false for a delegated request, which the first server has recorded.
func (r *ExportRecorder) isRecorded(caller security.Caller) bool {
	return caller.Actor != security.Anonymous && caller.Via == "" && r.IsPermitted()
}

// recordExport returns when the reply may be sent.
func (r *ExportRecorder) recordExport(ctx context.Context, read export) {
	entryTime := r.addExport(read)
	if r.Log.isStored(entryTime) {
		return
	}
	waitContext, cancel := context.WithTimeout(ctx, maxExportWait)
	defer cancel()
	// During an outage of the object store, reads continue, and the server's own log has the entry.
	admission.WaitForIO(ctx, func() { _ = r.Log.waitUntilStoredThrough(waitContext, entryTime) })
}

// addExport returns the time of the entry that must be stored first, or zero.
func (r *ExportRecorder) addExport(read export) (entryTime int64) {
	host, _, _ := net.SplitHostPort(read.caller.Address)
	key := exportKey{actor: read.caller.Actor, host: host, request: read.request}
	for _, name := range slices.Sorted(maps.Keys(read.parameters)) {
		key.parameters += name + "=" + read.parameters[name] + "\n"
	}
	subjects := listSubjects(key, read)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	actor := r.getActor(key.actor)
	entryTime, areKnown := r.findSubjects(subjects)
	mustWait := r.isStopping || (!areKnown && actor.firstReads.Allow())
	isDelayed := (!mustWait && !actor.repeatedReads.Allow()) || !r.Log.hasRoomForExports()
	if isDelayed && r.records[key] == nil && (actor.recordCount >= maxExportsPerActor || actor.streamCount >= maxStreamsPerActor) {
		key.parameters, read.parameters = "", nil
	}
	record, isNew := r.updateRecord(key, read, isDelayed)
	if isDelayed || !r.queueRecord(key, record) {
		if isNew {
			logEntry("audit pending", record.completeEntry())
		}
		if !areKnown {
			r.scheduleFirstRead(actor, key)
		}
	} else if mustWait {
		entryTime = r.addQueuedSubjects(subjects)
	} else if !areKnown {
		r.addQueuedSubjects(subjects)
	}
	return entryTime
}

// listSubjects has one element for each stream of read, and one for its parameters if the streams do not describe it.
func listSubjects(key exportKey, read export) (subjects []uint64) {
	if read.hasMoreStreams || len(read.ids) == 0 {
		subjects = append(subjects, maphash.Comparable(subjectSeed, key))
	}
	type streamSubject struct {
		reader uint64
		id     series.StreamID
	}
	key.parameters = ""
	reader := maphash.Comparable(subjectSeed, key)
	for _, id := range read.ids {
		subjects = append(subjects, maphash.Comparable(subjectSeed, streamSubject{reader, id}))
	}
	return subjects
}

// The following methods, up to queueRecords, require the mutex.

func (r *ExportRecorder) getActor(name string) *actorState {
	if r.records == nil {
		r.records, r.actors, r.knownSubjects = map[exportKey]*exportRecord{}, map[string]*actorState{}, map[uint64]int64{}
		time.AfterFunc(exportFlushInterval, r.flushAndRepeat)
	}
	if r.actors[name] == nil {
		r.actors[name] = &actorState{
			firstReads:    rate.NewLimiter(rate.Every(firstReadInterval), firstReadBurst),
			repeatedReads: rate.NewLimiter(rate.Every(exportFlushInterval), repeatedReadBurst),
		}
	}
	return r.actors[name]
}

// findSubjects returns the latest time of the entries of subjects, and whether each has one.
func (r *ExportRecorder) findSubjects(subjects []uint64) (lastTime int64, areKnown bool) {
	areKnown = true
	for _, subject := range subjects {
		entryTime := r.knownSubjects[subject]
		if entryTime == 0 {
			if entryTime = r.previousSubjects[subject]; entryTime != 0 {
				r.addKnownSubject(subject, entryTime)
			}
		}
		lastTime, areKnown = max(lastTime, entryTime), areKnown && entryTime != 0
	}
	return lastTime, areKnown
}

func (r *ExportRecorder) addKnownSubject(subject uint64, entryTime int64) {
	if len(r.knownSubjects) >= maxKnownSubjects {
		r.expireSubjects()
	}
	r.knownSubjects[subject] = entryTime
}

// addQueuedSubjects makes subjects known with the time of the last queued entry, and returns that time.
func (r *ExportRecorder) addQueuedSubjects(subjects []uint64) (entryTime int64) {
	entryTime = r.Log.getLastTime()
	for _, subject := range subjects {
		r.addKnownSubject(subject, entryTime)
	}
	return entryTime
}

// scheduleFirstRead has the delayed record of key queued with the next token of actor.firstReads.
func (r *ExportRecorder) scheduleFirstRead(actor *actorState, key exportKey) {
	if actor.firstReadKeys == nil {
		actor.firstReadKeys = map[exportKey]bool{}
		time.AfterFunc(actor.firstReads.Reserve().Delay(), func() { r.queueFirstReads(actor) })
	}
	actor.firstReadKeys[key] = true
}

func (r *ExportRecorder) expireSubjects() {
	r.previousSubjects, r.knownSubjects = r.knownSubjects, map[uint64]int64{}
}

func (r *ExportRecorder) updateRecord(key exportKey, read export, isDelayed bool) (record *exportRecord, isNew bool) {
	record = r.records[key]
	actor := r.actors[key.actor]
	if isNew = record == nil; isNew {
		record = &exportRecord{entry: newEntry(read.caller, series.AuditExport), streams: map[series.StreamID]bool{}}
		record.entry.Details = details{"request": read.request, "first_time": time.Now().UTC().Format(time.RFC3339Nano)}
		maps.Copy(record.entry.Details, read.parameters)
		r.records[key] = record
		actor.recordCount++
	}
	if !read.isContinuation {
		record.requestCount++
	}
	record.interval, record.hasMoreStreams = uniteIntervals(record.interval, read.interval), record.hasMoreStreams || read.hasMoreStreams
	for _, id := range read.ids {
		switch {
		case record.streams[id]:
		case len(record.streams) < maxRecordStreams && (!isDelayed || r.streamCount < maxPendingStreams):
			record.streams[id] = true
			actor.streamCount++
			r.streamCount++
		default:
			record.hasMoreStreams = true
		}
	}
	return record, isNew
}

// queueRecord leaves the record for a later flush during an outage, because a full queue would block operations.
func (r *ExportRecorder) queueRecord(key exportKey, record *exportRecord) (isQueued bool) {
	if !r.Log.hasRoomForExports() || r.Log.addEntry(record.completeEntry()) != nil {
		return false
	}
	delete(r.records, key)
	actor := r.actors[key.actor]
	actor.recordCount, actor.streamCount = actor.recordCount-1, actor.streamCount-len(record.streams)
	r.streamCount -= len(record.streams)
	return true
}

// queueRecords queues the present records, unless the object store stalls. It leaves room in the queue for first reads.
func (r *ExportRecorder) queueRecords() {
	r.mutex.Lock()
	keys := slices.Collect(maps.Keys(r.records))
	r.mutex.Unlock()
	for _, key := range keys {
		if r.Log.getQueueBytes() >= maxExportQueueBytes/2 && r.Log.waitUntilStored(context.Background()) != nil {
			return
		}
		r.mutex.Lock()
		if record := r.records[key]; record != nil {
			r.queueRecord(key, record)
		}
		r.mutex.Unlock()
	}
}

// queueFirstReads queues the records of actor.firstReadKeys. During an outage, they remain for a flush.
func (r *ExportRecorder) queueFirstReads(actor *actorState) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for key := range actor.firstReadKeys {
		if record := r.records[key]; record != nil && r.queueRecord(key, record) {
			r.addQueuedSubjects(listSubjects(key, export{ids: slices.Collect(maps.Keys(record.streams)), hasMoreStreams: record.hasMoreStreams}))
		}
	}
	actor.firstReadKeys = nil
}

// flushAndRepeat queues the records, and schedules the next flush unless the recorder is idle.
func (r *ExportRecorder) flushAndRepeat() {
	r.queueRecords()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.expireSubjects()
	maps.DeleteFunc(r.actors, func(_ string, actor *actorState) bool {
		return actor.recordCount == 0 && actor.firstReads.Tokens() >= firstReadBurst && actor.repeatedReads.Tokens() >= repeatedReadBurst
	})
	if len(r.actors) == 0 && len(r.previousSubjects) == 0 {
		r.records = nil
		return
	}
	time.AfterFunc(exportFlushInterval, r.flushAndRepeat)
}

// Stop stores the records, and makes each later read wait for its entry. It can be called repeatedly.
func (r *ExportRecorder) Stop() {
	r.mutex.Lock()
	r.isStopping = true
	r.mutex.Unlock()
	r.queueRecords()
	r.Log.Flush()
}

func (e *exportRecord) completeEntry() series.AuditEntry {
	entry := e.entry
	entry.Details = maps.Clone(entry.Details)
	subject := entry.Details
	subject["request_count"] = strconv.Itoa(e.requestCount)
	if len(e.streams) > 0 {
		ids := make([]string, 0, len(e.streams))
		for id := range e.streams {
			ids = append(ids, id.String())
		}
		subject["stream_count"], subject["stream_id"] = strconv.Itoa(len(e.streams)), strings.Join(ids, " ")
	}
	if e.hasMoreStreams {
		subject["more_streams"] = "true"
	}
	if e.interval.Start < e.interval.End {
		subject["start"], subject["end"] = strconv.FormatInt(e.interval.Start, 10), strconv.FormatInt(e.interval.End, 10)
	}
	return entry
}

// uniteIntervals ignores an empty interval.
func uniteIntervals(a, b series.Interval) series.Interval {
	switch {
	case a.Start >= a.End:
		return b
	case b.Start >= b.End:
		return a
	default:
		return series.Interval{Start: min(a.Start, b.Start), End: max(a.End, b.End)}
	}
}
