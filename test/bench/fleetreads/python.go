package fleetreads

import (
	"bufio"
	"context"
	_ "embed"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"math"
	"os"
	"os/exec"
	"slices"

	"github.com/phasordb/phasordb/test/bench/workload"
)

//go:embed client.py
var clientScript string

// PythonClient is a process that runs queries through the package phasordb.
type PythonClient struct {
	command *exec.Cmd
	input   io.WriteCloser
	output  *bufio.Reader
}

// pythonAnswer describes the result of a query. Only a resampled one has Times and Values, and only the others have the rest.
type pythonAnswer struct {
	PointCount int64
	Checksum   uint64
	Times      []int64
	Values     []float64
}

// StartPythonClient returns once the interpreter python has imported the package. The variables PHASORDB_* can supply credentials.
func StartPythonClient(ctx context.Context, python, url string) (_ *PythonClient, err error) {
	p := &PythonClient{command: exec.CommandContext(ctx, python, "-c", clientScript)}
	p.command.Stderr = os.Stderr
	if p.input, err = p.command.StdinPipe(); err != nil {
		return nil, err
	}
	output, err := p.command.StdoutPipe()
	if err == nil {
		err = p.command.Start()
	}
	if err != nil {
		return nil, err
	}
	p.output = bufio.NewReader(output)
	if err := p.call(map[string]string{"url": url}); err != nil {
		return nil, errors.Join(fmt.Errorf("import the package phasordb in python=%q: %w", python, err), p.Close())
	}
	return p, nil
}

// call sends request, and waits for the empty line that follows its work.
func (p *PythonClient) call(request any) error {
	if err := json.NewEncoder(p.input).Encode(request); err != nil {
		return err
	}
	_, err := p.output.ReadBytes('\n')
	return err
}

// Close ends the process.
func (p *PythonClient) Close() error { return errors.Join(p.input.Close(), p.command.Wait()) }

// runInPython is Run. The caller must call check before the next query.
func (q *Query) runInPython(python *PythonClient) (check func() error, err error) {
	parameters := map[string]any{"prefix": q.history.prefix + "/"}
	if q.Streams > 0 {
		var names []string
		for _, index := range q.indexes {
			names = append(names, q.history.getStream(index).Name)
		}
		parameters = map[string]any{"stream": names}
	}
	if q.Kind != workload.ReadLatest {
		parameters["start"], parameters["end"] = q.interval.Start, q.interval.End
	}
	if q.Kind == workload.ReadResampled {
		parameters["rate"] = 1e9 / float64(q.Width)
	}
	return func() error {
		var answer pythonAnswer
		line, err := python.output.ReadBytes('\n')
		if err == nil {
			err = json.Unmarshal(line, &answer)
		}
		if err == nil && !q.checkPythonAnswer(answer) {
			err = fmt.Errorf("read %q has a wrong answer: %.300s", q.Name, line)
		}
		return err
	}, python.call(map[string]any{"Kind": q.Kind, "Parameters": parameters})
}

func (q *Query) checkPythonAnswer(actual pythonAnswer) bool {
	if q.Kind == workload.ReadResampled {
		return q.checkResampledRows(actual)
	}
	var checksum uint64
	for _, index := range q.indexes {
		weight := uint64(1) // Reading the name of each row would dominate a scan.
		if q.Kind != workload.ReadScan {
			weight = uint64(crc32.ChecksumIEEE([]byte(q.history.getStream(index).Name)) | 1)
		}
		for offset, value := range q.computeValues(index, q.firstFrame, q.endFrame) {
			checksum += weight * (uint64(getTime(q.firstFrame+int64(offset))) ^ math.Float64bits(value))
		}
	}
	return actual.Checksum == checksum && actual.PointCount == int64(len(q.ids))*(q.endFrame-q.firstFrame)
}

// checkResampledRows expects a row at each multiple of the width, with a value between the extremes of the samples within one width.
func (q *Query) checkResampledRows(actual pythonAnswer) bool {
	for row, rowTime := range actual.Times {
		offset := q.Offset + workload.Duration(row)*q.Width
		samples := q.computeValues(q.indexes[0], countFrames(max(offset-q.Width, 0)), countFrames(offset+q.Width))
		if value := actual.Values[row]; rowTime != startTime+int64(offset) || value < slices.Min(samples)-1e-6 || value > slices.Max(samples)+1e-6 {
			return false
		}
	}
	return len(actual.Times) == int(q.Span/q.Width)
}
