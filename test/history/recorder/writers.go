package recorder

import (
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/phasordb/phasordb/client"
	"github.com/phasordb/phasordb/series"
	"github.com/phasordb/phasordb/test/history"
)

const (
	runPointCount   = 200
	maxOverwriteAge = 2 * time.Second
	maxBackfillAge  = 10 * time.Second
	// The overwritten timestamps change this often, so that later writes do not hide a wrong order.
	keyLifetime = 100 * time.Millisecond
	// Whole streams are deleted only for this long, because each deletion is an operation on every key.
	streamDeletionPeriod = time.Minute
	// Writes expire in any takeover with the short timeout, and in an outage with
	// the long one. The producer with the long one must recover.
	longRetryTimeout    = 3 * time.Second
	shortRetryTimeout   = 150 * time.Millisecond
	sharedProducerCount = 3
	maxBurstLength      = 3
)

// producer is a client.Writer with a limit on its outstanding writes.
type producer struct {
	*Recorder
	name        string
	writer      *client.Writer
	outstanding chan struct{}
}

func (r *Recorder) newProducer(name string, maxOutstanding int, options client.WriterOptions) *producer {
	return &producer{r, name, r.connection.NewWriter(options), make(chan struct{}, maxOutstanding)}
}

// submit records writes, which send performs as one call. It does not wait for the outcome.
func (p *producer) submit(send func() (*client.Ack, error), writes ...*history.Write) {
	p.outstanding <- struct{}{}
	for _, write := range writes {
		write.Producer, write.TakesEffectOnce = p.name, true
	}
	complete := p.beginWrites(writes...)
	ack, err := send()
	p.tasks.Go(func() {
		if err == nil {
			err = ack.Wait(p.lifetime)
		}
		complete(err)
		<-p.outstanding
	})
}

func (p *producer) writeRuns(runs ...client.Run) {
	writes := make([]*history.Write, len(runs))
	for index, run := range runs {
		writes[index] = &history.Write{Stream: run.Stream.Name, Points: run.Points}
	}
	p.submit(func() (*client.Ack, error) { return p.writer.Write(p.lifetime, runs...) }, writes...)
}

// makeRun returns pointCount new points that start at about start.
func makeRun(random *rand.Rand, stream series.Stream, start time.Duration, pointCount int) client.Run {
	run := client.Run{Stream: stream}
	for timestamp := int64(start); len(run.Points.Times) < pointCount; timestamp += 1 + random.Int64N(1000) {
		run.Points.Times, run.Points.Values = append(run.Points.Times, timestamp), append(run.Points.Values, random.NormFloat64())
	}
	return run
}

// makeOverwrite returns a unique value for one of the two current timestamps
// of stream, or sometimes for an earlier one, which may be flushed.
func (r *Recorder) makeOverwrite(random *rand.Rand, stream series.Stream) client.Run {
	slot := r.getElapsed()
	if random.IntN(4) == 0 {
		slot -= time.Duration(random.Int64N(int64(maxOverwriteAge)))
	}
	timestamp := int64(slot.Truncate(keyLifetime)) + random.Int64N(2)
	return client.Run{Stream: stream, Points: series.Points{Times: []int64{timestamp}, Values: []float64{float64(r.lastValue.Add(1))}}}
}

// mutateContended overwrites or deletes current points of one of streams.
func (p *producer) mutateContended(random *rand.Rand, streams []series.Stream, stream series.Stream) {
	run := p.makeOverwrite(random, stream)
	switch choice := random.IntN(100); {
	case choice < 10:
		interval := series.Interval{Start: run.Points.Times[0], End: run.Points.Times[0] + 1 + random.Int64N(2)}
		p.submit(func() (*client.Ack, error) { return p.writer.DeleteInterval(p.lifetime, stream, interval) },
			&history.Write{Stream: stream.Name, Deleted: &interval})
	case choice < 13 && stream.ID == streams[0].ID && p.getElapsed() < streamDeletionPeriod: // The other streams keep their old points.
		p.submit(func() (*client.Ack, error) { return p.writer.DeleteStream(p.lifetime, stream) },
			&history.Write{Stream: stream.Name, Deleted: &series.AllTime})
	default:
		p.writeRuns(run)
	}
}

func (r *Recorder) startFrameWriter(streams []series.Stream) error {
	p := r.newProducer("frames", 512, client.WriterOptions{})
	set, err := p.writer.NewStreamSet(streams)
	if err != nil {
		return err
	}
	r.startLoop(20*time.Millisecond, func(random *rand.Rand) {
		times, values := []int64{int64(r.getElapsed())}, make([]float64, len(streams))
		writes := make([]*history.Write, len(streams))
		for column, stream := range streams {
			values[column] = float64(float32(random.NormFloat64()))
			writes[column] = &history.Write{Stream: stream.Name, Points: series.Points{Times: times, Values: values[column : column+1]}}
		}
		p.submit(func() (*client.Ack, error) { return set.Write(r.lifetime, times, values) }, writes...)
	})
	return nil
}

// startRunWriter writes late and unordered runs, so that flushes change old leaves.
func (r *Recorder) startRunWriter(streams []series.Stream) {
	p := r.newProducer("runs", 64, client.WriterOptions{})
	next := makeCycle(streams)
	r.startLoop(50*time.Millisecond, func(random *rand.Rand) {
		run := makeRun(random, next(), r.getElapsed()-time.Duration(random.Int64N(int64(maxBackfillAge))), runPointCount)
		times := run.Points.Times
		random.Shuffle(random.IntN(len(times)), func(a, b int) { times[a], times[b] = times[b], times[a] })
		p.writeRuns(run)
	})
}

// startExpiringWriter produces failed writes, both indeterminate and known not to be stored.
func (r *Recorder) startExpiringWriter(name string, streams []series.Stream, retryTimeout time.Duration) {
	p := r.newProducer(name, 256, client.WriterOptions{RetryTimeout: retryTimeout, FailWhenFull: true})
	next := makeCycle(streams)
	r.startLoop(20*time.Millisecond, func(random *rand.Rand) {
		p.writeRuns(makeRun(random, next(), r.getElapsed(), 3), makeRun(random, next(), r.getElapsed(), 1))
	})
}

// startPipelinedOverwriter is the only producer of streams, and has many writes to a key in flight.
func (r *Recorder) startPipelinedOverwriter(streams []series.Stream) {
	p := r.newProducer("pipelined", 256, client.WriterOptions{})
	next := makeCycle(streams)
	r.startLoop(20*time.Millisecond, func(random *rand.Rand) {
		stream := next()
		for range 2 * maxBurstLength {
			p.mutateContended(random, streams, stream)
		}
	})
}

// startSharedOverwriters have few writes in flight, because the search for a
// linearization is exponential in that number.
func (r *Recorder) startSharedOverwriters(streams []series.Stream) {
	for index := range sharedProducerCount {
		p := r.newProducer(fmt.Sprintf("shared-%d", index), maxBurstLength, client.WriterOptions{})
		r.startLoop(20*time.Millisecond, func(random *rand.Rand) {
			stream := r.getFocus(streams)
			for range 1 + random.IntN(maxBurstLength) {
				p.mutateContended(random, streams, stream)
			}
		})
	}
}

// getFocus returns the one of streams that all clients use now, so that their operations overlap.
func (r *Recorder) getFocus(streams []series.Stream) series.Stream {
	return streams[int(r.getElapsed()/(50*time.Millisecond))%len(streams)]
}

// makeCycle returns a function that returns each of streams in turn.
func makeCycle(streams []series.Stream) func() series.Stream {
	index := -1
	return func() series.Stream {
		index++
		return streams[index%len(streams)]
	}
}
