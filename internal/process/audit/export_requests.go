package audit

import (
	"context"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"sync"

	"connectrpc.com/connect"
	"github.com/google/uuid"

	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/pb/pbconnect"
	"github.com/phasordb/phasordb/internal/platform/security"
	"github.com/phasordb/phasordb/internal/query/source"
	"github.com/phasordb/phasordb/series"
)

const subscribePath = "/v1/subscribe"

// rawPaths are exports even if they read no stream, as is a reply that is a file.
var rawPaths = []string{"/v1/raw", "/v1/batch/raw", "/v1/join", subscribePath}

// ReadServices are the RPCs that return points.
type ReadServices interface {
	pbconnect.QueryServiceHandler
	pbconnect.SubscriptionServiceHandler
}

type auditedServices struct {
	ReadServices
	recorder *ExportRecorder
}

// WrapServices records the subscriptions of next, and its queries of points and their statistics.
func (r *ExportRecorder) WrapServices(next ReadServices) ReadServices {
	return auditedServices{next, r}
}

func (s auditedServices) Query(ctx context.Context, request *pb.QueryRequest) (*pb.QueryResponse, error) {
	response, err := s.ReadServices.Query(ctx, request)
	caller := security.GetCaller(ctx)
	if err != nil || !s.recorder.isRecorded(caller) {
		return response, err
	}
	kind := source.NameDataQuery(request)
	if slices.ContainsFunc(response.GetPages(), func(page *pb.Page) bool { return len(page.GetStatistics().GetBlock()) > 0 }) {
		kind = "windows"
	}
	if kind != "" {
		read := export{caller: caller, request: "Query " + kind}
		for _, target := range request.Targets {
			read.ids, read.interval = appendID(read.ids, target.Stream), uniteIntervals(read.interval, target.Interval.ToSeries())
		}
		s.recorder.recordExport(ctx, read)
	}
	return response, nil
}

func appendID(ids []series.StreamID, encoded []byte) []series.StreamID {
	if id, err := uuid.FromBytes(encoded); err == nil {
		return append(ids, id)
	}
	return ids
}

func (s auditedServices) Subscribe(ctx context.Context, request *pb.SubscribeRequest, stream *connect.ServerStream[pb.SubscribeResponse]) error {
	if caller := security.GetCaller(ctx); s.recorder.isRecorded(caller) {
		form := url.Values{"prefix": {request.Prefix}, "contains": {request.Contains}}
		for _, key := range slices.Sorted(maps.Keys(request.Tags)) {
			form.Add("tag", key+"="+request.Tags[key])
		}
		read := export{caller: caller, request: "Subscribe", parameters: describeForm(form), hasMoreStreams: len(request.Streams) == 0}
		for _, id := range request.Streams {
			read.ids = appendID(read.ids, id)
		}
		s.recorder.recordExport(ctx, read)
	}
	return s.ReadServices.Subscribe(ctx, request, stream)
}

// WrapAPI records each reply of the HTTP API that has data of streams or is a file, before its first byte.
func (r *ExportRecorder) WrapAPI(next http.Handler) http.Handler {
	return http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		if r.isRecorded(security.GetCaller(request.Context())) {
			audited := &auditedResponse{ResponseWriter: response, recorder: r}
			request = request.WithContext(source.WithReadObserver(request.Context(), audited.observeRead))
			response, audited.request = audited, request
		}
		next.ServeHTTP(response, request)
	})
}

type auditedResponse struct {
	http.ResponseWriter
	request  *http.Request
	recorder *ExportRecorder

	mutex sync.Mutex
	// status is zero until the reply starts.
	status int
	// read has no IDs. They are in isRead, up to one more than an entry can list.
	read       export
	isRead     map[series.StreamID]bool
	isRecorded bool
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

// observeRead is a source.ReadObserver. A long reply reads further streams after its start.
func (a *auditedResponse) observeRead(ctx context.Context, ids []series.StreamID) {
	a.mutex.Lock()
	read := a.read
	read.ids, read.isContinuation = a.addStreams(ids), a.isRecorded
	isDue := a.status == http.StatusOK && len(read.ids) > 0
	read.hasMoreStreams = len(a.isRead) > maxRecordStreams
	a.isRecorded = a.isRecorded || isDue
	a.mutex.Unlock()
	if isDue {
		a.recorder.recordExport(ctx, read)
	}
}

// addStreams returns the elements of ids that it has added to isRead. It requires the mutex.
func (a *auditedResponse) addStreams(ids []series.StreamID) (added []series.StreamID) {
	if a.isRead == nil {
		a.isRead = make(map[series.StreamID]bool, min(len(ids), maxRecordStreams))
	}
	for _, id := range ids {
		if !a.isRead[id] && len(a.isRead) <= maxRecordStreams {
			a.isRead[id], added = true, append(added, id)
		}
	}
	return added
}

func (a *auditedResponse) recordStart(status int) {
	if read, isDue := a.startReply(status); isDue {
		a.recorder.recordExport(a.request.Context(), read)
	}
}

// startReply relies on the handler to have parsed the form of a.request.
func (a *auditedResponse) startReply(status int) (read export, isDue bool) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.status != 0 {
		return read, false
	}
	if a.status = status; status != http.StatusOK {
		return read, false
	}
	path, form := a.request.URL.Path, a.request.Form
	a.read = export{caller: security.GetCaller(a.request.Context()), request: path, parameters: describeForm(form)}
	a.isRecorded = len(a.isRead) > 0 || slices.Contains(rawPaths, path) || a.Header().Get("Content-Disposition") != ""
	if !a.isRecorded {
		return read, false
	}
	a.addStreams(listNamedIDs(form))
	read = a.read
	read.ids = slices.Collect(maps.Keys(a.isRead))
	read.hasMoreStreams = len(a.isRead) > maxRecordStreams || (path == subscribePath && len(a.isRead) == 0)
	return read, true
}

func listNamedIDs(form url.Values) (ids []series.StreamID) {
	for _, name := range form["stream"] {
		ids = append(ids, series.IDFromName(name))
	}
	for _, text := range form["id"] {
		if id, err := uuid.Parse(text); err == nil {
			ids = append(ids, id)
		}
	}
	return ids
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
	return subject
}
