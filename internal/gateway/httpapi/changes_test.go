//go:build e2e

package httpapi

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/dev/localcluster"
)

func TestChangesCoverWritesAndDeletionsBeforeAndAfterAFlush(t *testing.T) {
	s := startTestServer(t, localcluster.Config{NodeCount: 2})
	s.requireStatus(t, "POST /v1/write", `{"streams":[{"name":"c/corrected","times":[5],"values":[1]},
		{"name":"c/deleted","times":[5],"values":[1]}, {"name":"c/idle","times":[5],"values":[1]},
		{"name":"c/trimmed","times":[5,50],"values":[1,1]}]}`, http.StatusOK)
	s.requireStatus(t, "POST /v1/snapshots", `{"name":"whole"}`, http.StatusOK)
	s.requireStatus(t, "POST /v1/snapshots", `{"name":"partial","prefix":"c/"}`, http.StatusOK)
	s.expectReply(t, "GET /v1/changes?prefix=c/&since=whole", "", `{"changes":[]}`)

	s.requireStatus(t, "POST /v1/write",
		`{"streams":[{"name":"c/corrected","times":[5],"values":[2]}, {"name":"c/new","times":[7,8],"values":[1,1]}]}`, http.StatusOK)
	s.requireStatus(t, "DELETE /v1/streams?stream=c/deleted", "", http.StatusOK)
	s.requireStatus(t, "DELETE /v1/points?stream=c/trimmed&start=0&end=10", "", http.StatusOK)
	const expected = `{"changes":[{"name":"c/corrected","start":5,"end":6},` +
		`{"name":"c/deleted","start":-9223372036854775808,"end":9223372036854775807},` +
		`{"name":"c/new","start":7,"end":9},{"name":"c/trimmed","start":0,"end":10}]}`
	s.expectReply(t, "GET /v1/changes?prefix=c/&since=whole", "", expected)
	s.requireStatus(t, "POST /v1/snapshots", `{"name":"later"}`, http.StatusOK)
	for _, parameters := range []string{"since=whole", "since=partial", "since=whole&snapshot=later"} {
		s.expectReply(t, "GET /v1/changes?prefix=c/&"+parameters, "", expected)
	}
	s.expectReply(t, "GET /v1/changes?prefix=c/&since=later", "", `{"changes":[]}`)
	s.expectReply(t, "GET /v1/changes?stream=c/deleted&since=whole&start=1&end=3", "",
		`{"changes":[{"name":"c/deleted","start":1,"end":3}]}`)

	s.requireStatus(t, "POST /v1/write", `{"streams":[{"name":"d/temporary","times":[5],"values":[1]}]}`, http.StatusOK)
	s.requireStatus(t, "DELETE /v1/streams?stream=d/temporary", "", http.StatusOK)
	const temporary = `{"changes":[{"name":"d/temporary","start":-9223372036854775808,"end":9223372036854775807}]}`
	s.expectReply(t, "GET /v1/changes?prefix=d/&since=later", "", temporary)
	s.requireStatus(t, "POST /v1/snapshots", `{"name":"last"}`, http.StatusOK)
	s.expectReply(t, "GET /v1/changes?prefix=d/&since=later&snapshot=last", "", temporary)
	s.expectReply(t, "GET /v1/changes?prefix=d/&since=whole&snapshot=later", "", `{"changes":[]}`)
	s.expectReply(t, "GET /v1/changes?prefix=d/&since=last", "", `{"changes":[]}`)

	s.requireStatus(t, "GET /v1/changes?stream=c/idle&since=unknown", "", http.StatusNotFound)
	s.requireStatus(t, "GET /v1/changes?stream=c/corrected&since=later&snapshot=whole", "", http.StatusBadRequest)
	s.requireStatus(t, "GET /v1/changes?stream=c/idle", "", http.StatusBadRequest)
	s.requireStatus(t, "GET /v1/changes?stream=c/idle&since=whole&snapshot=partial", "", http.StatusBadRequest)
}

func TestChangesByTagOmitADeletedStreamThatNeverHadTheTag(t *testing.T) {
	s := startTestServer(t, localcluster.Config{NodeCount: 1})
	s.requireStatus(t, "POST /v1/write", `{"streams":[{"name":"other","tags":{"site":"south"},"times":[5],"values":[1]}]}`, http.StatusOK)
	s.requireStatus(t, "POST /v1/snapshots", `{"name":"whole"}`, http.StatusOK)
	s.requireStatus(t, "DELETE /v1/streams?stream=other", "", http.StatusOK)
	require.NotContains(t, s.requireStatus(t, "GET /v1/changes?tag=site=north&since=whole", "", http.StatusOK), `"other"`)
}
