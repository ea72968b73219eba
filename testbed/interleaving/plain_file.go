package interleaving

import "strings"

// applyChange returns content after step, as on an ordinary file server.
func applyChange(content string, step Step) string {
	resize := func(size int) string {
		return (content + strings.Repeat(string(Hole), max(0, size-len(content))))[:size]
	}
	switch step.Kind {
	case Overwrite, Resize:
		return resize(step.Start)
	case Write:
		content = resize(max(step.End, len(content)))
		return content[:step.Start] + strings.Repeat(string(GetLetter(step.Device)), step.End-step.Start) + content[step.End:]
	}
	return content
}

// PlainFile is a file on an ordinary file server: all handles share one content.
type PlainFile struct{ Content string }

// Apply implements File.
func (f *PlainFile) Apply(step Step) (Reply, error) {
	f.Content = applyChange(f.Content, step)
	switch size := len(f.Content); {
	case step.Kind == QuerySize:
		return Reply{Size: size}, nil
	case step.Kind == Read && step.End > 0:
		return Reply{Content: f.Content[min(step.Start, size):min(step.End, size)]}, nil
	case step.Kind == Read || step.Kind == Load:
		return Reply{Content: f.Content}, nil
	}
	return Reply{}, nil
}

// Finish implements File.
func (f *PlainFile) Finish() (Outcome, error) { return Outcome{Current: f.Content}, nil }
