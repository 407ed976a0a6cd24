package fleetreads

import (
	"bytes"
	"context"
	_ "embed"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/url"
	"os"
	"os/exec"

	"github.com/phasordb/phasordb/test/bench/s3proxy"
	"github.com/phasordb/phasordb/test/bench/workload"
)

//go:embed peer.py
var peerScript []byte

// PeerResult is the duration of one query in PyArrow.
type PeerResult struct {
	Name       string
	DurationMs float64
}

type peerQuery struct {
	Name                                    string
	Kind                                    workload.FleetReadKind
	Streams                                 int
	FirstFrame, EndFrame, Width, PointCount int64
}

// RunPeer writes a history like h as Parquet files below directory, and times those of queries that belong to h with
// the interpreter python, which needs PyArrow. It serves the files with the latency of profile.
func (h *History) RunPeer(ctx context.Context, python, directory string, profile workload.S3Profile, queries []*Query) ([]PeerResult, error) {
	directory, err := os.MkdirTemp(directory, "parquet-")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(directory)
	server := httptest.NewServer(http.StripPrefix("/parquet", http.FileServer(http.Dir(directory))))
	defer server.Close()
	profile.ReadsFromMemory = false
	proxy := s3proxy.StartProxy(&url.URL{Scheme: "http", Host: server.Listener.Addr().String()}, profile, h.seed)
	defer proxy.Close()

	var sags []map[string]int64
	for index := range h.Streams {
		for period := range int64(h.Span/h.SagPeriod) + 1 {
			if frame, isSeen := h.findSag(index, period); isSeen {
				sags = append(sags, map[string]int64{"Stream": int64(index), "Frame": frame})
			}
		}
	}
	var selected []peerQuery
	for _, query := range queries {
		if query.history == h {
			selected = append(selected, query.describeForPeer())
		}
	}
	request, err := json.Marshal(map[string]any{
		"Streams": h.Streams, "FrameCount": countFrames(h.Span), "Noiseless": h.Noiseless, "Sags": sags,
		"Queries": selected, "Directory": directory, "Endpoint": proxy.URL,
	})
	if err != nil {
		return nil, err
	}
	command := exec.CommandContext(ctx, python, "-c", string(peerScript))
	command.Stdin, command.Stderr = bytes.NewReader(request), os.Stderr
	command.Env = append(command.Environ(), "AWS_EC2_METADATA_DISABLED=true")
	output, err := command.Output()
	if err != nil {
		return nil, fmt.Errorf("run the peer for the history %q: %w", h.Name, err)
	}
	results, decoder := make([]PeerResult, len(selected)), json.NewDecoder(bytes.NewReader(output))
	for index := 0; index < len(results) && err == nil; index++ {
		err = decoder.Decode(&results[index])
	}
	return results, err
}

func (q *Query) describeForPeer() peerQuery {
	described := peerQuery{Name: q.Name, Kind: q.Kind, Streams: q.Streams, FirstFrame: q.firstFrame, EndFrame: q.endFrame, Width: int64(q.Width)}
	if q.Kind != workload.ReadSags {
		described.PointCount = int64(len(q.ids)) * (described.EndFrame - described.FirstFrame)
		return described
	}
	for _, index := range q.indexes {
		for _, sag := range q.listSags(index) {
			described.PointCount += int64(sag.Count)
		}
	}
	return described
}
