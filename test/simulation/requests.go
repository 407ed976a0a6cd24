package simulation

import (
	"slices"

	"github.com/phasordb/phasordb/internal/platform/requestid"
	"github.com/phasordb/phasordb/internal/producer"
	"github.com/phasordb/phasordb/internal/storage/batch"
	"github.com/phasordb/phasordb/test/simulation/model"
)

const (
	countLateAttempts = "acknowledged late attempts"
	// maxLateAttemptCount bounds the stored requests whose further attempt is still on its way.
	maxLateAttemptCount = 8
)

// httpClient has one request at a time. The producers are its gateways.
type httpClient struct {
	// producer is 0 if each request is its own, as with the header of release 0.4.0.
	producer, number uint64
	pending          *clientWrite
	attempt          httpAttempt // Of pending.
	lateAttempts     []httpAttempt
}

type httpAttempt struct {
	request requestid.Request
	target  *stream
	frames  batch.Frames
}

// StartHTTPClients adds a client for each form of the header Phasordb-Attempt. Each stored request
// arrives again, later and through any gateway. The model does not know that attempt, so it must have no effect.
func (c *Cluster) StartHTTPClients() {
	c.workload.httpClients = []*httpClient{{}, {producer: c.random.Uint64() | 1}}
}

// submitAttempt sends the next request of client through p, or a late attempt of an earlier one. sets starts with the single streams.
func (p *producerClient) submitAttempt(client *httpClient, sets []streamSet) {
	w, random := p.workload, p.cluster.random
	if last := client.pending; last != nil && last.isComplete {
		if last.isAcknowledged {
			client.lateAttempts = append(client.lateAttempts, client.attempt)
		}
		client.pending = nil
	}
	write := &clientWrite{producerIndex: p.index, submittedAt: p.cluster.Now()}
	var attempt httpAttempt
	switch lateCount := len(client.lateAttempts); {
	case random.IntN(maxLateAttemptCount) < lateCount:
		index := random.IntN(lateCount)
		attempt, write.isLateAttempt = client.lateAttempts[index], true
		client.lateAttempts = slices.Delete(client.lateAttempts, index, index+1)
	case client.pending == nil:
		client.number = max(client.number+1, uint64(p.scheduler.Now().UnixNano()))
		set := sets[random.IntN(len(w.streams))]
		attempt = httpAttempt{requestid.Request{Producer: client.producer, Number: client.number}, set.streams[0], w.drawFrames(1, 1+random.IntN(5))}
		if client.producer == 0 {
			attempt.request.Producer, attempt.request.Attempt = random.Uint64(), new(requestid.Attempt)
		}
		mutation := model.Mutation{Times: makeTimeSet(attempt.frames.Times), Value: uint32(attempt.frames.Values[0])}
		write.streams, write.modelWrites = set.streams, []*model.Write{attempt.target.history.SubmitWrite(p.index, mutation)}
		client.pending, client.attempt = write, attempt
	default:
		return
	}
	write.queued = producer.MakeWrite(p.queue.GetRouting(), write)
	write.queued.SetRequest(attempt.request, p.cluster.GetState().ClusterID)
	write.queued.AddFrames(sets[attempt.target.index].layout, attempt.frames)
	w.writes = append(w.writes, write)
	p.pendingCount++
	p.queue.Submit(p.scheduler.Now(), &write.queued)
	p.executeActions()
}
