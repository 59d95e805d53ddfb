// The rule language. docs/language.md says what it means.
// Only parentheses recurse, so bounding their depth before parsing bounds the stack.
grammar Rules;

file        : (services | show | kindDeclaration | hashing | labels | unmonitored | ruleBlock)*
              EOF ;
services    : 'applies' 'to' 'service' STRING (',' STRING)* ;
show        : 'show' fieldPath (',' fieldPath)* ;
kindDeclaration : 'actor' kind '=' by=('name' | 'path' | 'class') (STRING | type) ;
hashing     : 'hash' ('field' fieldPath (',' fieldPath)* | 'actor' kind (',' kind)*) ;
labels      : 'label' label (',' label)* ;
label       : word STRING ;
unmonitored : 'unmonitored' crossing (',' crossing)* ;
crossing    : word STRING? ;

ruleBlock   : shadow='shadow'? 'rule' ruleName
              '{' (labels | unmonitored)* history? (when clause+ | never) labels* '}' ;
ruleName    : (word | NUMBER | '-')+ ;
history     : 'history' 'from' from=selector ('until' until=selector)? ;
when        : 'when' selector then* ;
never       : 'never' selector then* ;
then        : 'then' selector ('within' window)? ;
clause      : 'must' negation='not'? relation count? selector modifier* ;
relation    : verb='cause'
            | 'be' (verb=('preceded' | 'caused' | 'followed') 'by' | verb='concurrent' 'with') ;
count       : NUMBER ('distinct' name)? 'of' ;
modifier    : within | unless | through ;
within      : 'within' window ('or' window)? ;
window      : NUMBER unit=IDENTIFIER ;
unless      : 'unless' selector 'between' ;
through     : 'through' actor (',' actor)* ;

selector    : pattern ('or' pattern)* ;
pattern     : ( actor ( verb=('sends' | 'receives' | 'persists') message
                      | verb='leaves' message 'unhandled'
                      | verb=('starts' | 'stops' | 'fails')
                      )
              | verb='dead' 'letter' message
              ) ('where' condition)? ;
actor       : ('any' | kind) ('(' term ')')? ;
kind        : name | STRING ;
message     : type ('(' (field (',' field)* ','?)? ')')? ;
type        : (name | keyword '.' word) ('.' word)* ;
field       : fieldPath ':' term ;
fieldPath   : segment ('.' segment)* ;
segment     : word ('(' ')')? ('[' ']')* ;
term        : name | literal | minus='-' NUMBER ;
literal     : NUMBER | STRING | 'true' | 'false' | 'null' ;

condition   : conjunction (operators+='or' conjunction)* ;
conjunction : negated (operators+='and' negated)* ;
negated     : nots+='not'* sum (operator=('==' | '!=' | '<' | '<=' | '>' | '>=') sum)? ;
sum         : product (operators+=('+' | '-') product)* ;
product     : signed (operators+=('*' | '/' | '%') signed)* ;
signed      : minus='-'? (name | literal | '(' condition ')') ;

// A field may have any name. A variable or kind may be any word that starts no construct.
word        : name | keyword ;
name        : IDENTIFIER | 'name' | 'path' | 'class' | 'field' | 'hash' | 'show' | 'actor' | 'from'
            | 'by' | 'with' | 'cause' | 'letter' | 'never' | 'persists' | 'leaves' | 'unhandled'
            | 'label' | 'shadow' | 'unmonitored' | 'applies' | 'to' | 'service' ;
keyword     : 'rule' | 'history' | 'until' | 'when' | 'then' | 'must' | 'not' | 'be' | 'preceded'
            | 'caused' | 'followed' | 'concurrent' | 'distinct' | 'of' | 'within' | 'unless'
            | 'between' | 'through' | 'sends' | 'receives' | 'starts' | 'stops' | 'fails' | 'dead'
            | 'where' | 'any' | 'and' | 'or' | 'true' | 'false' | 'null' ;

OPEN        : '(' ;
CLOSE       : ')' ;
NUMBER      : [0-9]+ ('_' [0-9]+)* ('.' [0-9]+)? ;
IDENTIFIER  : [\p{L}_$] [\p{L}\p{M}\p{Nd}_$]* ;
STRING      : '"' ('\\' (["\\nrt] | 'u' HEX HEX HEX HEX) | ~["\\\n])* '"' ;
COMMENT     : '#' ~'\n'* -> skip ;
SPACE       : [\p{White_Space}\u200B\uFEFF]+ -> skip ;
STRAY       : . ;

fragment HEX : [0-9a-fA-F] ;
