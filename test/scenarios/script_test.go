package scenarios

import (
	"bytes"
	"compress/gzip"
	"crypto/sha256"
	"encoding/csv"
	"encoding/hex"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"testing/synctest"

	"sitefs/internal/filesystem/vfs"
)

type scenario struct {
	title string
	lines []scriptLine
}

type scriptLine struct{ position, text string }

func TestScenarios(t *testing.T) { runScenarios(t, "testdata/*.txt", startCluster) }

// runScenarios runs each script of the files that match pattern on a new cluster from start.
func runScenarios(t *testing.T, pattern string, start func(t *testing.T, hasSequencer bool) *cluster) {
	fileNames, err := filepath.Glob(pattern)
	if err != nil || len(fileNames) == 0 {
		t.Fatalf("found %d scripts: %v", len(fileNames), err)
	}
	modes := []string{"sequencer", "bucket-only"}
	if testing.Short() {
		modes = modes[:1]
	}
	for _, fileName := range fileNames {
		for _, s := range readScenarios(t, fileName) {
			for _, mode := range modes {
				t.Run(strings.TrimSuffix(filepath.Base(fileName), ".txt")+"/"+s.title+"/"+mode, func(t *testing.T) {
					t.Parallel()
					synctest.Test(t, func(t *testing.T) {
						c := start(t, mode == "sequencer")
						for _, line := range s.lines {
							c.runLine(line)
						}
					})
				})
			}
		}
	}
}

// readScenarios expands "# title [a b]" into one scenario for each word, which replaces $case.
func readScenarios(t *testing.T, fileName string) (scenarios []scenario) {
	text, err := os.ReadFile(fileName)
	if err != nil {
		t.Fatal(err)
	}
	var cases []string
	for index, line := range strings.Split(string(text), "\n") {
		if title, isTitle := strings.CutPrefix(line, "# "); isTitle {
			title, list, _ := strings.Cut(strings.TrimSuffix(title, "]"), " [")
			cases = strings.Split(list, " ")
			for _, name := range cases {
				scenarios = append(scenarios, scenario{title: strings.TrimSpace(title + " " + name)})
			}
		} else if line != "" && !strings.HasPrefix(line, "//") {
			for offset, name := range cases {
				s := &scenarios[len(scenarios)-len(cases)+offset]
				s.lines = append(s.lines, scriptLine{fmt.Sprintf("%s:%d", fileName, index+1), strings.ReplaceAll(line, "$case", name)})
			}
		}
	}
	return scenarios
}

var errorNames = []struct {
	err  error
	name string
}{
	{vfs.ErrNotFound, "not found"}, {vfs.ErrPathNotFound, "path not found"}, {vfs.ErrExists, "exists"}, {vfs.ErrNotEmpty, "not empty"},
	{vfs.ErrDiskFull, "disk full"}, {vfs.ErrUnavailable, "unavailable"}, {vfs.ErrStaleHandle, "stale handle"}, {vfs.ErrTooLarge, "too large"},
	{vfs.ErrInvalidName, "invalid name"}, {vfs.ErrInvalidMove, "invalid move"}, {vfs.ErrIsDirectory, "is a directory"}, {vfs.ErrReadOnly, "read-only"},
}

func describeError(err error) string {
	for _, known := range errorNames {
		if errors.Is(err, known.err) {
			return "error: " + known.name
		}
	}
	return "error: " + err.Error()
}

// runScript runs lines that are separated by semicolons.
func (c *cluster) runScript(script string) {
	for text := range strings.SplitSeq(script, "; ") {
		c.runLine(scriptLine{"inline script", text})
	}
}

func (c *cluster) runLine(line scriptLine) {
	if rest, isRepeat := strings.CutPrefix(line.text, "repeat "); isRepeat {
		count, body, _ := strings.Cut(rest, " ")
		for index := range c.parseNumber(count) {
			for step := range strings.SplitSeq(body, "; ") {
				c.runLine(scriptLine{line.position, strings.ReplaceAll(step, "$i", strconv.FormatInt(index+1, 10))})
			}
		}
		return
	}
	text, expected, hasExpectation := strings.Cut(line.text, " =>")
	reader := csv.NewReader(strings.NewReader(text))
	reader.Comma = ' '
	fields, err := reader.Read()
	if err != nil {
		c.t.Fatalf("%s: %v", line.position, err)
	}
	actual, err := c.runCommand(fields)
	if err != nil {
		actual = describeError(err)
	}
	if hasExpectation && actual != strings.TrimSpace(expected) || !hasExpectation && err != nil {
		c.t.Fatalf("%s: %s\n  actual: %s (%v)\nexpected:%s", line.position, text, actual, err, expected)
	}
}

func (c *cluster) parseNumber(text string) int64 {
	number, err := strconv.ParseInt(text, 0, 64)
	if err != nil {
		c.t.Fatal(err)
	}
	return number
}

// parseContent returns the bytes that a content expression stands for.
func (c *cluster) parseContent(expression string) (data []byte) {
	if plain, isCompressed := strings.CutPrefix(expression, "gzip:"); isCompressed {
		var output bytes.Buffer
		writer := gzip.NewWriter(&output)
		_, _ = hex.NewEncoder(writer).Write(c.parseContent(plain)) // Random bytes would be stored as they are.
		_ = writer.Close()
		c.expressions[sha256.Sum256(output.Bytes())] = expression
		return output.Bytes()
	}
	if digits, isHex := strings.CutPrefix(expression, "hex:"); isHex {
		data, _ = hex.DecodeString(digits)
		c.expressions[sha256.Sum256(data)] = expression
		return data
	}
	for term := range strings.SplitSeq(expression, "+") {
		label, size, isRandom := strings.Cut(term, "*")
		part := []byte(label)
		if isRandom {
			part = make([]byte, c.parseNumber(size))
			_, _ = rand.NewChaCha8(sha256.Sum256([]byte(label))).Read(part)
		}
		data = append(data, part...)
		c.expressions[sha256.Sum256(part)] = term
	}
	c.expressions[sha256.Sum256(data)] = expression
	return data
}

// describeContent is the inverse of parseContent.
func (c *cluster) describeContent(data []byte) string {
	if expression, ok := c.expressions[sha256.Sum256(data)]; ok {
		return expression
	}
	if len(data) > 64 {
		return fmt.Sprintf("%d bytes that nobody wrote", len(data))
	}
	return strings.Trim(strconv.Quote(string(data)), `"`)
}
