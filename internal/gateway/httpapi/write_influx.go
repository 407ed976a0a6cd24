package httpapi

import (
	"bytes"
	"cmp"
	"net/http"
	"strings"
	"time"

	"github.com/phasordb/phasordb/client"
	"github.com/phasordb/phasordb/series"
)

var precisions = map[string]time.Duration{
	"": time.Nanosecond, "n": time.Nanosecond, "ns": time.Nanosecond, "u": time.Microsecond, "us": time.Microsecond,
	"ms": time.Millisecond, "s": time.Second, "m": time.Minute, "h": time.Hour,
}

func handlePing(response http.ResponseWriter, _ *http.Request) error {
	response.WriteHeader(http.StatusNoContent)
	return nil
}

// handleLineProtocol serves the write endpoints of InfluxDB 1 and 2. Their
// clients never resend a batch after the status 400, so its valid points are
// stored before that reply.
func (a *api) handleLineProtocol(response http.ResponseWriter, request *http.Request) error {
	parameters, err := parseURLParameters(request)
	if err != nil {
		return err
	}
	precision, ok := precisions[parameters.Get("precision")]
	if !ok {
		return series.Errorf(series.CodeInvalid, "precision=%.32q, expected ns, us, ms, s, m or h", parameters.Get("precision"))
	}
	now := time.Now()
	organization, err := a.organizations.parseOrganization(parameters)
	if err != nil {
		return err
	}
	var drops dropReport
	pointCount, err := a.writeBody(response, request, func(body []byte, meter *writeMeter) ([]client.Run, error) {
		sections, err := splitSections(body, parseBucket(parameters))
		if err != nil {
			return nil, err
		}
		for index := range sections {
			if bucket := &sections[index].bucket; err == nil && len(sections[index].lines) > 0 {
				bucket.organization = organization
				bucket.organizationPrefix, err = a.organizations.formatPrefix(organization, bucket.database, a.client.MayHaveInfluxOrganizations())
			}
		}
		if err != nil {
			return nil, err
		}
		parser := newLineParser(precision, now, meter)
		parser.resolveName = a.resolveInfluxName
		runs, err := parser.parseSections(sections)
		drops = parser.dropReport
		return runs, err
	})
	switch {
	case err != nil:
		return err
	case drops.droppedCount == 0:
		response.WriteHeader(http.StatusNoContent)
		return nil
	case pointCount == 0:
		return series.Errorf(series.CodeInvalid, "%s dropped=%d", drops.firstDropReason, drops.droppedCount)
	default:
		failure := series.Errorf(series.CodeInvalid, "partial write: %s dropped=%d", drops.firstDropReason, drops.droppedCount)
		failure.MayBeStored = true
		return failure
	}
}

// lineSection is consecutive lines with one destination.
type lineSection struct {
	bucket influxBucket
	lines  []byte
	// lineOffset is the number of lines before the section.
	lineOffset int64
}

// splitSections divides a file of "influx_inspect export" at the comments that
// name a database or a policy, and omits its CREATE DATABASE statements. The
// comments supply the fields that requested lacks. Any other body is one section.
func splitSections(body []byte, requested influxBucket) ([]lineSection, error) {
	body = bytes.TrimPrefix(body, []byte("\ufeff")) // A byte order mark is no part of the first measurement.
	if !bytes.HasPrefix(body, []byte("#")) {
		return []lineSection{{bucket: requested, lines: body}}, nil
	}
	var sections []lineSection
	var named influxBucket
	current := lineSection{bucket: requested}
	var start, end int
	var lineNumber int64
	for line := range bytes.Lines(body) {
		lineNumber++
		end += len(line)
		var err error
		switch {
		case bytes.HasPrefix(line, []byte("# CONTEXT-DATABASE:")):
			named.database, err = parseContext(line, named.database, requested.database)
		case bytes.HasPrefix(line, []byte("# CONTEXT-RETENTION-POLICY:")):
			named.policy, err = parseContext(line, named.policy, requested.policy)
		case !bytes.HasPrefix(line, []byte("CREATE DATABASE ")):
			current.lines = body[start:end]
			continue
		}
		if err != nil {
			return nil, err
		}
		if len(sections) == maxStreamsPerWrite {
			return nil, series.Errorf(series.CodeTooLarge, "the request has more than %d sections; split it", len(sections))
		}
		sections = append(sections, current)
		start = end
		current = lineSection{bucket: requested, lineOffset: lineNumber}
		current.bucket.database = cmp.Or(requested.database, named.database)
		current.bucket.policy = cmp.Or(requested.policy, named.policy)
	}
	return append(sections, current), nil
}

// parseContext returns the name in a CONTEXT comment. It fails if the parameter
// requested would replace both that name and a different previous one.
func parseContext(line []byte, previous, requested string) (string, error) {
	key, name, _ := strings.Cut(string(line), ":")
	name = strings.TrimSpace(name)
	if requested != "" && previous != "" && name != previous {
		return "", series.Errorf(series.CodeInvalid,
			"the comments %q name both %.64q and %.64q, which the parameter value %.64q would merge; omit that parameter",
			key, previous, name, requested)
	}
	return name, nil
}
