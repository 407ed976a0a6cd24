package httpapi

import (
	"bufio"
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/go-json-experiment/json"

	"github.com/phasordb/phasordb/internal/formats/table"
	"github.com/phasordb/phasordb/internal/gateway/export"
	"github.com/phasordb/phasordb/internal/platform/budget"
	"github.com/phasordb/phasordb/internal/platform/httpreply"
	"github.com/phasordb/phasordb/internal/query"
	"github.com/phasordb/phasordb/series"
)

const (
	// A failure within the first replyBufferBytes of a reply gets an error status.
	replyBufferBytes = 256 << 10
	sendTimeout      = httpreply.SendTimeout
	minQueryBytes    = 1 << 20
	// maxFormBytes is the limit of http.Request.ParseForm.
	maxFormBytes = 10 << 20
	// A stream parameter of 10 bytes leads to a cursor, a page and a record.
	parameterSizeFactor = 32
	// Proxies limit the size of a reply's header to as little as 4 KiB.
	// A reply has more only for the first warning of each further code.
	maxWarningHeaders = 5
	// An incomplete reply waits for its warnings until its scan has run for maxWarningDelay, or until it has maxDelayedBytes.
	maxWarningDelay = 10 * time.Second
	maxDelayedBytes = 16 << 20
	// A browser discards trailers, as can a proxy, so its reply waits for any time, and up to maxBrowserDelayedBytes.
	maxBrowserDelayedBytes = 1 << 30
	// pendingWarningsMessage tells a client that ignores trailers that the result can omit more than the header reports.
	pendingWarningsMessage = "the reply started before it was known whether it omits points, means or streams; " +
		"its trailers have all warnings, as has the header of a smaller query"
)

var proxyHeaders = []string{"Via", "Forwarded", "X-Forwarded-For", "X-Forwarded-Host", "X-Forwarded-Proto", "X-Real-IP"}

var replyBuffers = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, replyBufferBytes) }}

func (a *api) newQueryHandler(kind export.Kind) handlerFunc {
	return func(response http.ResponseWriter, request *http.Request) error {
		memory := &query.Memory{
			Required: a.queryPool.NewLease(func() { interruptConnection(response) }),
			Optional: a.readAheadPool.NewLease(nil),
		}
		defer memory.Required.Release()
		defer memory.Optional.Release()
		if err := parseParameters(response, request, memory.Required); err != nil {
			return err
		}
		format, err := table.FindFormat(cmp.Or(request.Form.Get("format"), findAcceptedFormat(request.Header.Get("Accept"))))
		if err != nil {
			return err
		}

		body := &replyBody{response: response, format: format, lease: memory.Required, mayLoseTrailers: mayLoseTrailers(request)}
		defer body.spool.Release()
		if !request.ProtoAtLeast(1, 1) {
			body.holdReply() // HTTP/1.0 has no chunks, so only a length shows that a reply is incomplete.
		}
		buffer := replyBuffers.Get().(*bufio.Writer)
		buffer.Reset(body)
		defer func() {
			buffer.Reset(nil)
			replyBuffers.Put(buffer)
		}()
		// The wrapper keeps encoders from adopting the buffer and flushing it.
		err = kind.Run(request.Context(), &export.Request{Client: a.client, Parameters: request.Form, Format: format,
			Memory: memory, Output: struct{ io.Writer }{buffer}, ReportWarning: body.addWarning, ExpectLateWarnings: body.holdForWarnings})
		if err == nil {
			err = body.finishReply(buffer)
		}
		if err != nil && body.isStarted {
			body.abort(err)
		}
		return err
	}
}

// mayLoseTrailers reports whether request is from a browser, or has passed a proxy that does not declare that it forwards trailers.
// All browsers send that product token. They send Sec-Fetch-Mode only to secure origins.
func mayLoseTrailers(request *http.Request) bool {
	isProxied := slices.ContainsFunc(proxyHeaders, func(name string) bool { return request.Header.Get(name) != "" })
	return strings.HasPrefix(request.UserAgent(), "Mozilla/") || isProxied && !strings.Contains(strings.ToLower(request.Header.Get("TE")), "trailers")
}

func interruptConnection(response http.ResponseWriter) {
	controller := http.NewResponseController(response)
	_ = controller.SetReadDeadline(time.Now())
	_ = controller.SetWriteDeadline(time.Now())
}

// parseParameters reserves the memory that any query needs, and sets request.Form.
func parseParameters(response http.ResponseWriter, request *http.Request, lease *budget.Lease) error {
	form, err := readBody(response, request, lease)
	if err != nil {
		return err
	}
	parameterBytes := int64(min(len(form), maxFormBytes) + len(request.URL.RawQuery))
	if err := lease.Grow(request.Context(), minQueryBytes+parameterBytes*parameterSizeFactor); err != nil {
		return err
	}
	request.Body = io.NopCloser(bytes.NewReader(form))
	return parseForm(request)
}

// parseForm sets request.Form from the URL and the buffered body.
func parseForm(request *http.Request) error {
	if err := request.ParseForm(); err != nil {
		return series.Errorf(series.CodeInvalid, "parse the parameters: %v", err)
	}
	return refuseUnreadBody(request)
}

// refuseUnreadBody fails if the rest of a buffered body can have parameters, which would be ignored.
func refuseUnreadBody(request *http.Request) error {
	if rest, _ := io.ReadAll(io.LimitReader(request.Body, minDocumentRequestBytes)); len(bytes.Trim(rest, "{} \t\r\n")) > 0 {
		return series.Errorf(series.CodeInvalid, "a %s request with Content-Type %.64q takes no body; pass the parameters in the URL, "+
			"or those of a POST as application/x-www-form-urlencoded", request.Method, request.Header.Get("Content-Type"))
	}
	return nil
}

// findAcceptedFormat returns the format of the first media type in an Accept header.
func findAcceptedFormat(accept string) string {
	for name, format := range table.Formats {
		if mediaType, _, _ := strings.Cut(format.MediaType, ";"); strings.HasPrefix(accept, mediaType) && name != "comtrade" {
			return name
		}
	}
	return "json"
}

// replyBody sends the header of a successful reply with its first bytes.
type replyBody struct {
	response        http.ResponseWriter
	format          table.Format
	lease           *budget.Lease
	mayLoseTrailers bool
	isStarted       bool
	warningCount    int
	// isHeld says that the bytes enter spool, and that the header can still change.
	isHeld bool
	spool  table.SpoolWriter
	// holdDeadline is not zero if the reply is held only for its warnings.
	holdDeadline time.Time
	// hasTrailers says that the reply has started before its warnings were known.
	hasTrailers bool
	// firstWarnings has the first one of each code, and furtherMessages up to maxWarningHeaders others.
	firstWarnings   []series.Warning
	furtherMessages []string
}

// holdReply delays the reply until finishReply. It must precede the first write.
func (b *replyBody) holdReply() { b.isHeld = true }

// holdForWarnings is holdReply with limits, beyond which the reply is streamed and has its warnings in trailers.
func (b *replyBody) holdForWarnings() {
	if !b.isHeld && !b.isStarted {
		b.isHeld, b.holdDeadline = true, time.Now().Add(maxWarningDelay)
	}
}

// startStreaming sends what is held of an incomplete reply.
func (b *replyBody) startStreaming() error {
	b.isHeld, b.hasTrailers = false, true
	b.setWarningFields("", append([]string{pendingWarningsMessage}, b.listMessages()...), b.warningCount+1)
	return b.spool.CopyTo(b)
}

// finishReply sends the rest of a complete result, of which buffer has the last bytes.
func (b *replyBody) finishReply(buffer *bufio.Writer) error {
	b.holdDeadline = time.Time{} // All warnings are known.
	if err := buffer.Flush(); err != nil {
		return err
	}
	if b.hasTrailers {
		b.setWarningFields(http.TrailerPrefix, b.listMessages(), b.warningCount)
	}
	if !b.isHeld {
		return nil
	}
	b.isHeld = false
	b.response.Header().Set("Content-Length", strconv.FormatInt(b.spool.Size(), 10))
	return b.spool.CopyTo(b)
}

func (b *replyBody) addWarning(warning series.Warning) {
	b.warningCount++
	switch {
	case slices.ContainsFunc(b.firstWarnings, func(first series.Warning) bool { return first.Code == warning.Code }):
		if len(b.furtherMessages) < maxWarningHeaders {
			b.furtherMessages = append(b.furtherMessages, warning.Message)
		}
	case warning.Code == series.WarningConflicts || warning.Code == series.WarningExpired: // Clients look for them in the first header.
		b.firstWarnings = slices.Insert(b.firstWarnings, 0, warning)
	default:
		b.firstWarnings = append(b.firstWarnings, warning)
	}
	if !b.isStarted {
		b.setWarningFields("", b.listMessages(), b.warningCount)
	}
}

// listMessages returns one of each code, so that many warnings of one kind hide no other.
func (b *replyBody) listMessages() (messages []string) {
	for _, warning := range b.firstWarnings {
		messages = append(messages, warning.Message)
	}
	return append(messages, b.furtherMessages[:min(len(b.furtherMessages), max(0, maxWarningHeaders-len(messages)))]...)
}

// hasReachedHoldLimit reports whether a reply that is held only for its warnings must start.
func (b *replyBody) hasReachedHoldLimit() bool {
	if b.mayLoseTrailers {
		return b.spool.Size() >= maxBrowserDelayedBytes
	}
	return b.spool.Size() >= maxDelayedBytes || time.Now().After(b.holdDeadline)
}

// setWarningFields replaces the headers, or with http.TrailerPrefix the trailers, that report warnings.
func (b *replyBody) setWarningFields(prefix string, messages []string, count int) {
	var values []string
	for _, message := range messages {
		values = append(values, fmt.Sprintf("%+.256q", message))
	}
	b.response.Header()[prefix+"Phasordb-Warning"] = values
	b.response.Header().Set(prefix+"Phasordb-Warning-Count", strconv.Itoa(count))
}

func (b *replyBody) Write(data []byte) (int, error) {
	if b.isHeld && !b.holdDeadline.IsZero() && b.hasReachedHoldLimit() {
		if err := b.startStreaming(); err != nil {
			return 0, err
		}
	}
	if b.isHeld {
		count, err := b.spool.Write(data)
		if series.HasCode(err, series.CodeTooLarge) {
			err = series.Errorf(series.CodeTooLarge, "the result exceeds the server's temporary space; select fewer streams or a shorter interval")
		}
		return count, err
	}
	if !b.isStarted {
		b.isStarted = true
		b.response.Header().Set("Content-Type", b.format.MediaType)
		if b.format.Name != "json" {
			b.response.Header().Set("Content-Disposition", `attachment; filename="phasordb`+b.format.Extension+`"`)
		}
	}
	controller := http.NewResponseController(b.response)
	if err := controller.SetWriteDeadline(time.Now().Add(sendTimeout)); err != nil && !errors.Is(err, http.ErrNotSupported) {
		return 0, err
	}
	defer controller.SetWriteDeadline(time.Time{}) //nolint:errcheck // The same call has just succeeded.
	b.lease.BeginTransfer()
	defer b.lease.EndTransfer() //nolint:errcheck // A revocation makes a write fail.
	writtenBytes := 0
	for part := range slices.Chunk(data, replyBufferBytes) {
		count, err := b.response.Write(part)
		writtenBytes += count
		if err != nil {
			return writtenBytes, err
		}
		b.lease.RecordTransfer(count)
	}
	return writtenBytes, nil
}

// abort ends a reply that has the status 200. The appended text makes the body
// invalid in its format, and the missing final chunk fails the transfer.
func (b *replyBody) abort(err error) {
	if b.response.Header().Get("Content-Length") == "" { // The text must not complete an announced length.
		document, _ := json.Marshal(httpreply.NewErrorDocument(err))
		_, _ = fmt.Fprintf(b, "\nERROR: the result is incomplete: %s\n", document)
	}
	_ = http.NewResponseController(b.response).Flush()
	panic(http.ErrAbortHandler)
}
