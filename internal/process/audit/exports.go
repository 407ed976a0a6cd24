package audit

import (
	"context"
	"maps"
	"net"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"connectrpc.com/connect"
	"github.com/google/uuid"

	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/pb/pbconnect"
	"github.com/phasordb/phasordb/internal/platform/security"
	"github.com/phasordb/phasordb/series"
)

const (
	// While exports continue, the time between their objects in the store doubles up to maxExportDelay.
	minExportDelay = time.Second
	maxExportDelay = time.Minute
	// Above maxExportsPerActor different requests in one delay, an actor's further ones share an entry.
	maxExportsPerActor = 256
	// Exports must not fill the queue during an outage, because that would block operations. They wait in their batch.
	maxQueuedExports = 4096
	maxListedIDs     = 6
)

// rawPaths return points in every format. Any other reply is an export only if it is a file.
var rawPaths = []string{"/v1/raw", "/v1/batch/raw", "/v1/join", "/v1/subscribe"}

// exportKey identifies the requests that share an entry.
type exportKey struct{ actor, host, request, parameters string }

// exportRecord is an entry that is not yet queued. The other fields are for RPCs, which have one page of many streams each.
type exportRecord struct {
	entry        series.AuditEntry
	requestCount int
	streams      map[series.StreamID]bool
	interval     series.Interval
}

// ExportRecorder records the exports of authenticated callers. A query never waits for it, and never fails because of it.
type ExportRecorder struct {
	Log *Log
	// IsPermitted reports whether the format version permits such entries.
	IsPermitted func() bool

	mutex        sync.Mutex
	records      map[exportKey]*exportRecord // Nil while no flush is scheduled.
	recordCounts map[string]int              // By actor.
}

// recordRequest calls update, which may be nil, with the record of a request.
func (r *ExportRecorder) recordRequest(caller security.Caller, request string, parameters details, update func(*exportRecord)) {
	// The first server has recorded a delegated request.
	if caller.Actor == security.Anonymous || caller.Via != "" || !r.IsPermitted() {
		return
	}
	host, _, _ := net.SplitHostPort(caller.Address)
	key := exportKey{actor: caller.Actor, host: host, request: request}
	for _, name := range slices.Sorted(maps.Keys(parameters)) {
		key.parameters += name + "=" + parameters[name] + "\n"
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.records == nil {
		r.records, r.recordCounts = map[exportKey]*exportRecord{}, map[string]int{}
		time.AfterFunc(0, func() { r.flushAndRepeat(minExportDelay) })
	}
	if r.records[key] == nil && r.recordCounts[key.actor] >= maxExportsPerActor {
		key.parameters, parameters = "", nil
	}
	record := r.records[key]
	if record == nil {
		record = &exportRecord{entry: newEntry(caller, series.AuditExport)}
		record.entry.Details = details{"request": request, "first_time": time.Now().UTC().Format(time.RFC3339Nano)}
		maps.Copy(record.entry.Details, parameters)
		r.records[key] = record
		r.recordCounts[key.actor]++
	}
	if record.requestCount++; update != nil {
		update(record)
	}
}

// flushAndRepeat queues the records, and schedules the next flush unless there were none.
func (r *ExportRecorder) flushAndRepeat(delay time.Duration) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if len(r.records) == 0 {
		r.records = nil
		return
	}
	r.flushLocked()
	time.AfterFunc(delay, func() { r.flushAndRepeat(min(2*delay, maxExportDelay)) })
}

// Flush precedes Log.Flush.
func (r *ExportRecorder) Flush() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.flushLocked()
}

func (r *ExportRecorder) flushLocked() {
	for key, record := range r.records {
		if r.Log.CountQueuedEntries() >= maxQueuedExports || r.Log.addEntry(record.completeEntry()) != nil {
			return
		}
		delete(r.records, key)
		r.recordCounts[key.actor]--
	}
}

func (e *exportRecord) completeEntry() series.AuditEntry {
	subject := e.entry.Details
	subject["request_count"] = strconv.Itoa(e.requestCount)
	if len(e.streams) > 0 {
		var ids []string
		for id := range e.streams {
			if ids = append(ids, id.String()); len(ids) == maxListedIDs {
				break
			}
		}
		subject["stream_count"], subject["stream_id"] = strconv.Itoa(len(e.streams)), strings.Join(ids, " ")
	}
	if e.interval.Start < e.interval.End {
		subject["start"], subject["end"] = strconv.FormatInt(e.interval.Start, 10), strconv.FormatInt(e.interval.End, 10)
	}
	return e.entry
}

// maxCountedStreams bounds the memory of a record, because a caller can ask for any number of absent streams.
const maxCountedStreams = 1 << 16

func (e *exportRecord) addStream(encoded []byte) {
	if e.streams == nil {
		e.streams = map[series.StreamID]bool{}
	}
	if id, err := uuid.FromBytes(encoded); err == nil && len(e.streams) < maxCountedStreams {
		e.streams[id] = true
	}
}

func (e *exportRecord) addTargets(targets []*pb.QueryRequest_Target) {
	for _, target := range targets {
		interval := target.Interval.ToSeries()
		if len(e.streams) > 0 {
			interval = series.Interval{Start: min(interval.Start, e.interval.Start), End: max(interval.End, e.interval.End)}
		}
		e.interval = interval
		e.addStream(target.Stream)
	}
}

// ReadServices are the RPCs that return points.
type ReadServices interface {
	pbconnect.QueryServiceHandler
	pbconnect.SubscriptionServiceHandler
}

type auditedServices struct {
	ReadServices
	recorder *ExportRecorder
}

// WrapServices records the subscriptions of next, and its queries of points and windows.
func (r *ExportRecorder) WrapServices(next ReadServices) ReadServices {
	return auditedServices{next, r}
}

func (s auditedServices) Query(ctx context.Context, request *pb.QueryRequest) (*pb.QueryResponse, error) {
	response, err := s.ReadServices.Query(ctx, request)
	hasRollups := slices.ContainsFunc(response.GetPages(), func(page *pb.Page) bool { return len(page.GetStatistics().GetBlock()) > 0 })
	if err == nil && (request.GetRaw() != nil || request.GetWindows() != nil || hasRollups) {
		name := "Query raw"
		if request.GetRaw() == nil {
			name = "Query windows"
		}
		s.recorder.recordRequest(security.GetCaller(ctx), name, nil, func(record *exportRecord) { record.addTargets(request.Targets) })
	}
	return response, err
}

func (s auditedServices) Subscribe(ctx context.Context, request *pb.SubscribeRequest, stream *connect.ServerStream[pb.SubscribeResponse]) error {
	form := url.Values{"prefix": {request.Prefix}, "contains": {request.Contains}}
	for _, key := range slices.Sorted(maps.Keys(request.Tags)) {
		form.Add("tag", key+"="+request.Tags[key])
	}
	s.recorder.recordRequest(security.GetCaller(ctx), "Subscribe", describeForm(form), func(record *exportRecord) {
		for _, id := range request.Streams {
			record.addStream(id)
		}
	})
	return s.ReadServices.Subscribe(ctx, request, stream)
}

// WrapAPI records each reply of the HTTP API that has raw points or is a file, before its first byte.
func (r *ExportRecorder) WrapAPI(next http.Handler) http.Handler {
	return http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		if security.GetCaller(request.Context()).Actor != security.Anonymous {
			response = &auditedResponse{ResponseWriter: response, request: request, recorder: r}
		}
		next.ServeHTTP(response, request)
	})
}

type auditedResponse struct {
	http.ResponseWriter
	request   *http.Request
	recorder  *ExportRecorder
	isStarted bool
}

func (a *auditedResponse) Unwrap() http.ResponseWriter { return a.ResponseWriter }

func (a *auditedResponse) WriteHeader(status int) {
	a.recordStart(status)
	a.ResponseWriter.WriteHeader(status)
}

func (a *auditedResponse) Write(data []byte) (int, error) {
	a.recordStart(http.StatusOK)
	return a.ResponseWriter.Write(data)
}

// recordStart relies on the handler to have parsed the form of a.request.
func (a *auditedResponse) recordStart(status int) {
	if a.isStarted {
		return
	}
	a.isStarted = true
	if path := a.request.URL.Path; status == http.StatusOK && (slices.Contains(rawPaths, path) || a.Header().Get("Content-Disposition") != "") {
		a.recorder.recordRequest(security.GetCaller(a.request.Context()), path, describeForm(a.request.Form), nil)
	}
}

// describeForm takes the parameters of a valid request, whose names are therefore few.
func describeForm(form url.Values) details {
	subject := details{}
	for name, values := range form {
		if text := strings.Join(values, " "); text != "" {
			subject[limitText(name)] = limitText(text)
		}
		if len(values) > 1 {
			subject[limitText(name)+"_count"] = strconv.Itoa(len(values))
		}
	}
	if names := form["stream"]; len(names) == 1 {
		subject["stream_id"] = series.IDFromName(names[0]).String()
	}
	return subject
}
