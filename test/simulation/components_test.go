package simulation

import (
	"bytes"
	"encoding/json"
	"go/ast"
	"go/importer"
	"go/parser"
	"go/token"
	"go/types"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
)

const modulePrefix = "github.com/phasordb/phasordb/"

// exemptPackageNames are the imported packages that need not keep the rules of package task,
// because the simulation replaces their concurrent parts, or does not call those.
var exemptPackageNames = []string{
	"task", "transport", "presence", "tree", "treeload", "treeread", "treewalk", "blobio", "workgroup", "admission", "vfs", "pb", "pbconnect",
	"security", // The simulation uses its callers, prefixes and tokens, but none of its files or certificates.
}

// forbiddenObjects matches the package name and the name of whatever has a clock, goroutines or randomness of its own.
var forbiddenObjects = regexp.MustCompile(`^(` + strings.Join([]string{
	`time\.(Now|Since|Until|Sleep|After|AfterFunc|Tick|NewTicker|NewTimer)`,
	`context\.(WithTimeout|WithDeadline|AfterFunc)\w*`,
	`sync\.(WaitGroup|Cond|NewCond)`,
	`rand\.(N|Int\w*|Uint\w*|\w*Float\w*|Perm|Shuffle|Read|Text)`,
	`runtime\.(GOMAXPROCS|NumCPU|Gosched)`,
	`(errgroup|semaphore|singleflight|os|server)\.\w+`,
	`maphash\.MakeSeed`,
	`task\.System`,
	`security\.((New|Create|Add|Revoke)Token|ListTokens|(Open)?TokenStore|(Load)?Identity)`,
	`transport\.(Dialer|ReceiveStream)`,
	`tree\.(NewStore|NewPresenceCheck)`,
}, "|") + `)$`)

type listedPackage struct {
	Name, ImportPath, Dir, Export string
	GoFiles                       []string
}

// ruleChecker type-checks source files against the compiled dependencies of the simulation.
type ruleChecker struct {
	*testing.T
	packages []listedPackage
	fileSet  *token.FileSet
	importer types.Importer
}

func newRuleChecker(t *testing.T) *ruleChecker {
	output, err := exec.Command("go", "list", "-deps", "-export", "-json=Name,ImportPath,Dir,Export,GoFiles").Output()
	if err != nil {
		t.Fatalf("go list: %v", err)
	}
	c := &ruleChecker{T: t, fileSet: token.NewFileSet()}
	exportFiles := map[string]string{}
	for decoder := json.NewDecoder(bytes.NewReader(output)); decoder.More(); {
		var listed listedPackage
		if err := decoder.Decode(&listed); err != nil {
			t.Fatal(err)
		}
		c.packages, exportFiles[listed.ImportPath] = append(c.packages, listed), listed.Export
	}
	c.importer = importer.ForCompiler(c.fileSet, "gc", func(path string) (io.ReadCloser, error) {
		return os.Open(exportFiles[path])
	})
	return c
}

// parseFile reads the file if source is nil.
func (c *ruleChecker) parseFile(path string, source any) *ast.File {
	file, err := parser.ParseFile(c.fileSet, path, source, parser.SkipObjectResolution)
	if err != nil {
		c.Fatal(err)
	}
	return file
}

// findViolations calls report for each forbidden construct in the files of one package.
func (c *ruleChecker) findViolations(files []*ast.File, report func(token.Position, string)) {
	info := &types.Info{Uses: map[*ast.Ident]types.Object{}, Types: map[ast.Expr]types.TypeAndValue{}}
	config := types.Config{Importer: c.importer}
	if _, err := config.Check("", c.fileSet, files, info); err != nil {
		c.Fatal(err)
	}
	for _, file := range files {
		for syntax := range ast.Preorder(file) {
			if construct := describeForbidden(info, syntax); construct != "" {
				report(c.fileSet.Position(syntax.Pos()), construct)
			}
		}
	}
}

func describeForbidden(info *types.Info, syntax ast.Node) string {
	switch syntax := syntax.(type) {
	case *ast.GoStmt:
		return "go"
	case *ast.SelectStmt:
		return "select"
	case *ast.SendStmt:
		return "channel send"
	case *ast.UnaryExpr:
		if syntax.Op == token.ARROW {
			return "channel receive"
		}
	case *ast.RangeStmt:
		if _, isChannel := info.TypeOf(syntax.X).Underlying().(*types.Chan); isChannel {
			return "channel receive"
		}
	case *ast.Ident:
		object := info.Uses[syntax]
		if object == nil || object.Pkg() == nil || object.Parent() != object.Pkg().Scope() {
			return ""
		}
		if name := object.Pkg().Name() + "." + object.Name(); forbiddenObjects.MatchString(name) {
			return name
		}
	}
	return ""
}

func TestSimulatedPackagesUseOnlyTheirScheduler(t *testing.T) {
	t.Parallel()
	c := newRuleChecker(t)
	for _, listed := range c.packages {
		if !strings.HasPrefix(listed.ImportPath, modulePrefix) || slices.Contains(exemptPackageNames, listed.Name) {
			continue
		}
		var files []*ast.File
		for _, name := range listed.GoFiles {
			files = append(files, c.parseFile(filepath.Join(listed.Dir, name), nil))
		}
		c.findViolations(files, func(position token.Position, construct string) {
			// Package peer also has the network of a real process.
			if listed.Name != "peer" || construct != "transport.Dialer" {
				t.Errorf("%v: %s, expected only the methods of task.Scheduler", position, construct)
			}
		})
	}
}

func TestForbiddenConstructsAreFound(t *testing.T) {
	t.Parallel()
	const source = `package example
		import ("context"; "math/rand/v2"; "sync"; clock "time")
		func run(ctx context.Context, values chan int, random *rand.Rand, start clock.Time) {
			go close(values)
			select {}
			values <- random.IntN(2)
			<-ctx.Done()
			for range values {}
			start.After(clock.Now())
			context.WithTimeout(ctx, rand.N(clock.Second))
			new(sync.WaitGroup).Wait()
		}`
	c := newRuleChecker(t)
	var actual []string
	c.findViolations([]*ast.File{c.parseFile("example.go", source)}, func(_ token.Position, construct string) {
		actual = append(actual, construct)
	})
	expected := []string{"go", "select", "channel send", "channel receive", "channel receive",
		"time.Now", "context.WithTimeout", "rand.N", "sync.WaitGroup"}
	if !slices.Equal(actual, expected) {
		t.Errorf("found %q, expected %q", actual, expected)
	}
}
